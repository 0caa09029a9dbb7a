# `ShardedTensor.gather` chose CUDA on a machine with no GPU

> **Bugs of 0.4.0.**

**Found** by an outside test of the client.

**The cause.** For any backend but its own, PyTorch gathers on the first device other than the CPU that the backend lists.

**The mend.** Without a GPU, the backend lists only the CPU from its first group on. It is registered while PyTorch is being imported, which is too early to ask.

**The cost.** None.

**The test.** `sharded_tensor_gathered` in `tests/python/ranks/training_tools.py`, which fails without the mend.
