find_package(PkgConfig REQUIRED)
pkg_check_modules(libcgraph REQUIRED IMPORTED_TARGET GLOBAL libcgraph)
weft_layer(cabling weft_config PkgConfig::libcgraph)
