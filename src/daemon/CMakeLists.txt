weft_layer(daemon weft_node weft_check weft_client_protocol ${CMAKE_DL_LIBS})
weft_program(weftd daemon)
# The DPDK module takes these, and must not get the daemon with them.
file(GLOB bypass bypass/*.cc)
set_source_files_properties(${bypass} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
