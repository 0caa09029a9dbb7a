# Under LL128 a GPU could read bytes of an older message

> **Bugs of 0.4.0.**

**How it showed.** Reading NCCL's source, and then an outside test of the plugin: `repro_ll128_reads_stale_bytes.py`.

**The cause.** A GPU polls the last word of each 128 bytes, and `memcpy` can store that before the rest.

**The mend.** The plugin copies line by line, with the flag last. [More](../nccl-plugin.md#what-nccls-source-showed).

**The cost.** Not measured. It has met no GPU.

**The test.** `test_a_gpu_that_polls_a_lines_flag_never_reads_old_data`.
