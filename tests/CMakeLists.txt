find_package(GTest REQUIRED)
include(GoogleTest)

# tests/unit/LAYER/ tests the layer of that name. Any test may use the simulator's disk and switch.
file(GLOB layers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(layer IN LISTS layers)
  file(GLOB sources CONFIGURE_DEPENDS unit/${layer}/*.cc)
  add_executable(${layer}_test ${sources})
  target_include_directories(${layer}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_compile_definitions(${layer}_test PRIVATE WEFT_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${layer}_test PRIVATE weft_${layer} weft_sim GTest::gmock_main)
  gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120)
endforeach()
target_sources(daemon_test PRIVATE fuzz/tiny_fabric.cc)

# weftd and weft-controller as a release that speaks other protocols would build them.
add_library(other_release OBJECT system/other_release.cc)
target_link_libraries(other_release PRIVATE weft_base)
foreach(layer daemon controller)
  add_executable(other-${layer} ${PROJECT_SOURCE_DIR}/src/${layer}/main.cc)
  target_link_libraries(other-${layer} PRIVATE other_release weft_${layer})
endforeach()

if(TARGET weft-dpdk)
  add_library(mock_connectx MODULE system/mock_connectx.cc)
  target_compile_definitions(mock_connectx PRIVATE ALLOW_EXPERIMENTAL_API)
  target_link_libraries(mock_connectx PRIVATE PkgConfig::DPDK)
  set_target_properties(mock_connectx PROPERTIES CXX_EXTENSIONS ON)
endif()

add_subdirectory(fuzz)
