find_package(fmt REQUIRED)
weft_layer(base fmt::fmt)
# Tests of upgrades link another file in its place.
set_source_files_properties(protocol.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
