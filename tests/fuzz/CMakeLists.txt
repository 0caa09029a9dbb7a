# Each NAME_fuzzer.cc is a libFuzzer target: see ./dev fuzz. In any other build it is a test that
# replays seeds/NAME/, which holds examples and every input that once failed.
add_custom_target(fuzzers)
add_library(fuzz_support STATIC tiny_fabric.cc)
target_include_directories(fuzz_support PUBLIC ..)
target_link_libraries(fuzz_support PUBLIC weft_testbed weft_sim)
if(WEFT_SANITIZE MATCHES fuzzer)
  target_sources(fuzz_support INTERFACE entry.cc)
  target_link_options(fuzz_support INTERFACE -fsanitize=fuzzer)
else()
  target_sources(fuzz_support PRIVATE replay.cc)
endif()

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  get_filename_component(target ${source} NAME_WE)
  string(REGEX REPLACE "_fuzzer$" "" name ${target})
  add_executable(${target} ${source})
  target_link_libraries(${target} PRIVATE fuzz_support)
  add_dependencies(fuzzers ${target})
  add_test(NAME fuzz.${name} COMMAND ${target} ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name})
endforeach()

target_link_options(cluster_fuzzer PRIVATE -Wl,--wrap=getaddrinfo)
