find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
weft_layer(config weft_io weft_steering CLI11::CLI11 tomlplusplus::tomlplusplus)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS WEFT_VERSION="${PROJECT_VERSION}")
