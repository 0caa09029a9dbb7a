# An asynchronous sparse sum stood outside its group's order

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_sparse_sum_is_out_of_order.py`. A later barrier returned before it, and a later call changed its result.

**The cause.** Only its first 16 bytes went through the group's queue. A thread read and wrote the tensor later.

**The mend.** The call waits for earlier calls that write its entries, and copies them. Later collectives end only after the sum.

**The cost.** One copy of the entries. The call blocks while an unfinished one writes them.

**The test.** `sparse_sums_among_other_calls`, run by `tests/python/test_torch_chained.py`.
