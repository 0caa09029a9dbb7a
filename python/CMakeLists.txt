# `pip install .` puts the client library inside the package, where weft/_library.py looks for it.
set_property(TARGET weft_shared PROPERTY VERSION)
set_property(TARGET weft_shared PROPERTY SOVERSION)
install(TARGETS weft_shared LIBRARY DESTINATION weft COMPONENT python)

# And the command among the environment's scripts, so that `weft up` gives the package a fabric.
install(TARGETS weft RUNTIME DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
