find_package(OpenSSL REQUIRED COMPONENTS Crypto)
weft_layer(wire weft_topology OpenSSL::Crypto)
