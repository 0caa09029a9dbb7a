find_package(fmt REQUIRED)
weft_layer(base fmt::fmt)
# Tests of upgrades link another file in its place.
set_source_files_properties(protocol.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# It alone in the core may write, and tests/repository tells that by its object.
set_source_files_properties(check.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
