# Each LAYER_bench.cc is a Google Benchmark program on that layer: ninja -C build LAYER_bench
find_package(benchmark QUIET)
if(NOT benchmark_FOUND)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *_bench.cc)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  string(REGEX REPLACE "_bench$" "" layer ${name})
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE weft_${layer} weft_network benchmark::benchmark_main)
endforeach()
target_link_libraries(node_bench PRIVATE weft_sim)  # For its disk in memory.
