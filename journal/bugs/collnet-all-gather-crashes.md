# NCCL jumped to address 0 in an all-gather through CollNet

> **Bugs of 0.4.0.**

**How it showed.** Reading NCCL's source, and then an outside test of the plugin: `repro_collnet_all_gather_crashes.py`.

**The cause.** The table had two null entries, which NCCL wraps and then takes for present.

**The mend.** Both are Weft's uneven collectives. [More](../nccl-plugin.md#what-nccls-source-showed).

**The cost.** Not measured. It has met no GPU.

**The test.** `tests/system/test_nccl_collnet.py`.
