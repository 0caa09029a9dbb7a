# DDP refused complex parameters when its buckets were in shared memory

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_shared_buckets_refuse_complex_parameters.py`. It raised "out of bounds for storage".

**The cause.** PyTorch's reducer views a complex bucket as real numbers only if it has allocated that itself.

**The mend.** The backend gives the reducer that view. Python's `allocate_tensor` still gets the type that it asks for.

**The cost.** None.

**The test.** `complex_parameters_in_shared_buckets`, run by `tests/python/test_torch_chained.py`.
