find_package(Protobuf REQUIRED)
add_custom_target(messages)  # All of them, which is what the linter needs.

# Makes this folder's messages.proto the library weft_LAYER_messages. Generated code is kept in a
# target of its own, out of reach of our warnings and linters.
function(weft_messages layer)
  # It is included by the same path as the headers beside it.
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" folder ${folder})
  string(REGEX REPLACE "/${folder}$" "" root ${CMAKE_CURRENT_SOURCE_DIR})
  set(generated ${PROJECT_BINARY_DIR}/generated)
  add_custom_command(
    OUTPUT ${generated}/${folder}/messages.pb.cc ${generated}/${folder}/messages.pb.h
    COMMAND ${CMAKE_COMMAND} -E make_directory ${generated}
    COMMAND protobuf::protoc --cpp_out=${generated} -I${root} ${folder}/messages.proto
    DEPENDS messages.proto)
  add_library(weft_${layer}_messages STATIC ${generated}/${folder}/messages.pb.cc)
  add_dependencies(messages weft_${layer}_messages)
  target_include_directories(weft_${layer}_messages SYSTEM PUBLIC ${generated})
  target_link_libraries(weft_${layer}_messages PUBLIC protobuf::libprotobuf-lite)
endfunction()
