weft_layer(client weft_client_protocol)
target_include_directories(weft_client PUBLIC ${PROJECT_SOURCE_DIR}/include)

# libweft.so. It takes only what it calls from the layers below, and exports only the C API.
file(GLOB api_sources CONFIGURE_DEPENDS api/*.cc)
# The layer holds them too, where they must share no object with what the library takes from it.
set_source_files_properties(${api_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_library(weft_shared SHARED ${api_sources})
target_link_libraries(weft_shared PRIVATE weft_client)
target_include_directories(weft_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:include>)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# It is never unloaded, since it has threads and handlers for fork().
target_link_options(weft_shared PRIVATE LINKER:--version-script=${exports} LINKER:--as-needed
                                        LINKER:-z,nodelete)
set_target_properties(weft_shared PROPERTIES
  OUTPUT_NAME weft EXPORT_NAME weft VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${exports} LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
