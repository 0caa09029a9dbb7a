# libweft-dpdk.so, which is built only where DPDK is. A daemon loads it only if cluster.toml asks.
find_package(PkgConfig REQUIRED)
pkg_check_modules(DPDK IMPORTED_TARGET GLOBAL libdpdk>=22.11)
if(NOT DPDK_FOUND OR SKBUILD)
  return()
endif()

add_library(weft-dpdk MODULE device_adapter.cc ethdev.cc memory_adapter.cc module.cc)
target_compile_definitions(weft-dpdk PRIVATE WEFT_VERSION="${PROJECT_VERSION}")
target_link_libraries(weft-dpdk PRIVATE weft_daemon PkgConfig::DPDK)
target_link_options(weft-dpdk PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(weft-dpdk PROPERTIES
  CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON CXX_EXTENSIONS ON
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(weft weft-dpdk)
add_dependencies(weftd weft-dpdk)
