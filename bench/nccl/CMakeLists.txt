add_executable(nccl_rate nccl_rate.cc)
target_include_directories(nccl_rate PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(nccl_rate PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(nccl_rate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
