find_package(CLI11 REQUIRED)

weft_embed_page(report html js)
configure_file(report_page.cc.in report_page.cc @ONLY)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
add_executable(weft)
target_link_libraries(weft PRIVATE weft_cabling weft_soak weft_testbed)

# A part of the command that tests/simulators/ also links by itself. The other arguments are its files.
macro(weft_cli_part name layer)
  add_library(weft_cli_${name} OBJECT ${ARGN})
  target_link_libraries(weft_cli_${name} PUBLIC CLI11::CLI11 weft_${layer})
  target_link_libraries(weft PRIVATE weft_cli_${name})
  list(REMOVE_ITEM sources ${ARGN})
endmacro()

weft_cli_part(main config main.cc)
weft_cli_part(sim sim sim.cc sim_options.cc scenario_options.cc ${CMAKE_CURRENT_BINARY_DIR}/report_page.cc)
weft_cli_part(soak soak_plans soak.cc)
target_sources(weft PRIVATE ${sources})
set_target_properties(weft PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
