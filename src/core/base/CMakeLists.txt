find_package(fmt REQUIRED)
weft_layer(base fmt::fmt)
