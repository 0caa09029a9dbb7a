# NCCL lost the plugin with its last communicator

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin, with NCCL 2.28.9's loader: `repro_second_communicator_loses_the_plugin.py`.

**The cause.** NCCL 2.27.3 to 2.29.7 forget a plugin's name as they unload it.

**The mend.** The guide and `check_on_gpu.py` set `NCCL_NET_PLUGIN_REF_COUNT=1`.

**The cost.** None.

**The test.** None in CI, which has no such release of NCCL. The reproducer reads its variables from the guide.
