# Under `TORCH_DISTRIBUTED_DEBUG=DETAIL`, a right sparse sum failed its group

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P254.

**How it showed.** Ranks with different numbers of entries got `MismatchError`.

**Cause.** The inner all-gathers of the entries were labelled with their shapes.

**Mend.** They have no label. The sum's first step compares the tensors' shapes.

**Cost.** None.

**Reproducer and test.** `test_sparse_sums_while_shapes_are_compared`, in `tests/python/test_torch_chained.py`.
