find_package(GTest REQUIRED)
include(GoogleTest)

# Sets `used` to the layers that a folder includes, so that its tests wait for no others to be built.
function(layers_included_by folder)
  file(GLOB files CONFIGURE_DEPENDS ${folder}/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  set(used weft_settings)  # For the headers that all tests share.
  foreach(file IN LISTS files)
    file(STRINGS ${file} includes REGEX "^#include \"")
    foreach(line IN LISTS includes)
      if(line MATCHES "${folder}/")
        continue()
      elseif(line MATCHES "\"(unit|tests|fuzz)/")
        list(APPEND used weft_sim)  # Another folder's helper may need anything.
      elseif(line MATCHES "\"(core/|lab/)?([a-z0-9_]+)/")
        list(APPEND used $<TARGET_NAME_IF_EXISTS:weft_${CMAKE_MATCH_2}>)
      endif()
    endforeach()
  endforeach()
  list(REMOVE_DUPLICATES used)
  set(used ${used} PARENT_SCOPE)
endfunction()

# tests/unit/LAYER/ tests the layer of that name. Any test may use the simulator's disk and switch.
file(GLOB layers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(layer IN LISTS layers)
  file(GLOB sources CONFIGURE_DEPENDS unit/${layer}/*.cc)
  add_executable(${layer}_test ${sources})
  target_include_directories(${layer}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_compile_definitions(${layer}_test PRIVATE WEFT_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  layers_included_by(unit/${layer})
  target_link_libraries(${layer}_test PRIVATE weft_${layer} ${used} GTest::gmock_main)
  gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120 PROPERTIES LABELS ${layer})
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
add_subdirectory(simulators)
