# CollNet could not connect if NCCL's ranks lay on their hosts as A, B, B, A

> **Bugs of 0.4.0.**

**Found by** an outside test of the plugin. It breaks P281.

**How it showed.** `connect` failed. By its source, NCCL then warns and goes on without CollNet.

**Cause.** NCCL lists the handles in the order of their ranks, but passes the node's number as the plugin's rank. The plugin took that for its place in the list.

**Mend.** The group goes by the list, and its first call gathers the nodes' numbers. All-gather and reduce-scatter, whose windows go by node, reorder their parts by those. Finding one's own handle alone would have given wrong results there.

**Cost.** One small collective for each communicator. The first all-gather or reduce-scatter waits up to a quarter of a second for it, and NCCL then posts again.

**Reproducer and test.** `test_it_scatters_and_gathers_window_by_window`, in `tests/system/test_nccl_collnet.py`, with the handles in another order. It fails without the mend.
