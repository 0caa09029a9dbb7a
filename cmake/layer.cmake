# Makes the current folder the static library weft_NAME. The other arguments are what it uses.
function(weft_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  add_library(weft_${name} STATIC ${sources})
  set_target_properties(weft_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(weft_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(weft_${name} PUBLIC ${ARGN})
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
