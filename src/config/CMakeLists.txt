find_package(tomlplusplus REQUIRED)
weft_layer(config weft_io weft_steering tomlplusplus::tomlplusplus)
