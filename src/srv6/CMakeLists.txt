find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
weft_layer(srv6 weft_config PkgConfig::libbpf nlohmann_json::nlohmann_json)
