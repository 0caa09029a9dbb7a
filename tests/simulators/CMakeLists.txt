# `weft sim` and `weft soak`, from the very same objects, but linked apart from all else. Simulated
# results are cached under these programs (tools/cached_weft.py), so they should seldom change, and
# have no symbols or build id.
function(weft_simulator name)
  add_executable(${name})
  target_link_libraries(${name} PRIVATE weft_cli_main ${ARGN})
  target_link_options(${name} PRIVATE -s LINKER:--build-id=none)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  add_dependencies(weft ${name})  # So that they are never older than it.
endfunction()

weft_simulator(weft-sim weft_cli_sim weft_sim)
weft_simulator(weft-soak-clients weft_cli_soak weft_soak)
weft_simulator(weft-soak weft_cli_soak weft_soak_plans)
target_sources(weft-soak PRIVATE without_clients.cc)
