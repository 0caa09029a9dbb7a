find_package(OpenSSL REQUIRED COMPONENTS Crypto)
weft_layer(wire weft_topology OpenSSL::Crypto)

# Optional, and for x86-64 only. It is linked in, so that programs run where it is not installed.
find_library(IPSEC_MB libIPSec_MB.a)
if(IPSEC_MB)
  target_compile_definitions(weft_wire PRIVATE WEFT_HAS_IPSEC_MB)
  target_link_libraries(weft_wire PRIVATE ${IPSEC_MB})
endif()
