find_package(OpenSSL REQUIRED COMPONENTS Crypto)
weft_layer(wire weft_topology OpenSSL::Crypto)
# Each compiles one header for another instruction set.
file(GLOB kernels gmac/*.cc)
set_source_files_properties(${kernels} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
