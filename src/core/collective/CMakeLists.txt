weft_layer(collective weft_transport)

# Lets the compiler vectorise the marked loops. Neither option changes a result.
set_source_files_properties(headroom.cc reduction.cc summation.cc guard_bits.cc PROPERTIES COMPILE_OPTIONS
                            "-fopenmp-simd;-fno-trapping-math")

# Boost's assertions print, and the core does no I/O.
set_source_files_properties(memory_storage.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
