# W5, W8: what work says of itself

> **Bugs of 9d21989: PyTorch and Python.** Failed work raises from `is_completed()`, and the two methods that PyTorch answers itself are wrapped. Futures hold whole outputs.

**How it showed.** A failed all-reduce answered `is_success()` with true and `exception()` with none. The future of an uneven all-to-all held one rank's piece.

**The cause.** PyTorch hands the script a C++ wrapper, which answers those two from a field that Python cannot set. The all-to-all passed its pieces on as its outputs, and so did `gather_single`.

**The fix.** `is_completed()` raises. That alone leaves a script wrong that asks `is_success()` first, so the backend also wraps both methods of `torch.distributed.Work`, which then ask `is_completed()`.
Futures hold the tensors that the caller gave.

**Tests.** `test_torch_cases.py`: `every_way_of_asking`, which also checks Gloo's work under the wrappers, and `all_to_all_with_any_splits`.

**The cost.** Two methods of PyTorch's are replaced for the whole process.
