# Makes the current folder the static library weft_NAME. The other arguments are what it uses.
function(weft_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(weft_${name} STATIC ${sources})
  set_target_properties(weft_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(weft_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(weft_${name} PUBLIC ${ARGN})
endfunction()

# Makes the current folder's main.cc, with its layer, the program build/NAME.
function(weft_program name layer)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE weft_${layer})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endfunction()

# Reads web/NAME.KIND into the variable NAME_KIND, for configure_file. The other arguments are kinds.
function(weft_embed_page name)
  foreach(kind IN LISTS ARGN)
    set(path ${PROJECT_SOURCE_DIR}/web/${name}.${kind})
    file(READ ${path} content)
    set(${name}_${kind} "${content}" PARENT_SCOPE)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  endforeach()
endfunction()
