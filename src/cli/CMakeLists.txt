find_package(CLI11 REQUIRED)

weft_embed_page(report html js)
configure_file(report_page.cc.in report_page.cc @ONLY)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(weft ${sources} ${CMAKE_CURRENT_BINARY_DIR}/report_page.cc)
target_link_libraries(weft PRIVATE CLI11::CLI11 weft_cabling weft_soak weft_testbed)
set_target_properties(weft PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
