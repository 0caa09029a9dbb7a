# The other ranks need libraries that the build does not, so the scripts compile them.
add_executable(floor_rank floor_rank.cc)
target_link_libraries(floor_rank PRIVATE weft_collective weft_io)
set_target_properties(floor_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
