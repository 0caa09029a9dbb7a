# The other ranks need libraries that the build does not, so the scripts compile them.
foreach(name floor_rank roofline ranks_roofline)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE weft_collective weft_io)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endforeach()

add_executable(protocol_alone protocol_alone.cc)
target_link_libraries(protocol_alone PRIVATE weft_daemon weft_network weft_sim)  # For its disk in memory.
set_target_properties(protocol_alone PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
