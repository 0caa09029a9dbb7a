# libnccl-net-weft.so. It uses nothing but the public API, and finds libweft.so beside itself.
add_library(nccl-net-weft MODULE
  plugin.cc channel.cc clients.cc collnet.cc device.cc presence.cc stream.cc)
target_link_libraries(nccl-net-weft PRIVATE weft_shared)
# NCCL unloads a plugin with its last communicator, but this one keeps its clients for the next.
target_link_options(nccl-net-weft PRIVATE LINKER:-z,nodelete)
set_target_properties(nccl-net-weft PROPERTIES
  CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON
  BUILD_RPATH_USE_ORIGIN ON INSTALL_RPATH $ORIGIN LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set_target_properties(nccl-net-weft PROPERTIES UNITY_BUILD OFF)  # NCCL names both APIs' calls alike.
