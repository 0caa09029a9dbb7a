# A sparse sum of complex numbers left each rank its own input

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_complex_sparse_sum_returns_its_input.py`. It succeeded. Gloo does the same.

**The cause.** PyTorch passes a real view, and new entries in a sparse view do not reach the tensor.

**The mend.** The backend finds the complex tensor and sums that. In inference mode a view has no base, so it also looks among the arguments of PyTorch's own function.

**The cost.** None.

**The test.** `sparse_sums_of_every_type`, run by `tests/python/test_torch_chained.py`.
