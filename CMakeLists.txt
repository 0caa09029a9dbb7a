cmake_minimum_required(VERSION 3.25)
project(weft VERSION 0.5.0 LANGUAGES C CXX)

option(WEFT_TESTS "Build the tests" ON)

include(cmake/toolchain.cmake)
include(cmake/layer.cmake)
include(cmake/messages.cmake)

# The architecture, from the bottom up. A layer may use only those named before it.
# The protocol, which does no I/O:
set(core base topology wire settings account health steering transport collective membership files control node)
# What makes programs and a library of it:
set(product io config cabling srv6 check client_protocol daemon controller client)
# What stands in for a datacenter, or measures one. Nothing above knows of it:
set(lab scenario network sim soak testbed)

list(TRANSFORM core PREPEND src/core/)
list(TRANSFORM product PREPEND src/)
list(TRANSFORM lab PREPEND lab/)
# The command `weft` is the one place where the product and the lab meet.
foreach(folder IN LISTS core product lab ITEMS src/cli)
  add_subdirectory(${folder})
endforeach()

add_subdirectory(plugins/dpdk)
add_subdirectory(plugins/nccl)
include(cmake/install.cmake)
include(cmake/package.cmake)

# What `./dev build` builds: all but the tests.
add_custom_target(programs DEPENDS weft weftd weft-controller weft_shared nccl-net-weft)

if(SKBUILD)
  add_subdirectory(python)
endif()

if(WEFT_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench/control)
  add_subdirectory(bench/micro)
  add_subdirectory(bench/nccl)
  add_subdirectory(bench/peers)
  add_subdirectory(bench/relay)
endif()
