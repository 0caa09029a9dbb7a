weft_layer(collective weft_transport)

# Lets the compiler vectorise the marked loops. Neither option changes a result.
set_source_files_properties(headroom.cc reduction.cc summation.cc guard_bits.cc PROPERTIES COMPILE_OPTIONS
                            "-fopenmp-simd;-fno-trapping-math")

# Boost's assertions print, and the core does no I/O.
set_source_files_properties(memory_storage.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)

# Each compiles one header for another instruction set.
file(GLOB kernels vector_sums/*.cc)
set_source_files_properties(${kernels} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
