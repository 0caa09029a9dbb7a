# A call used freed memory if the script gave its tensor other data meanwhile

> **Bugs of 0.4.0.**

**How it showed.** An outside reader of the backend suspected it. `tensor.data = ...` was enough.

**The cause.** A `Work` kept the tensors, and not their storages.

**The mend.** It keeps the storages. `share_memory_()` and resizing a storage free the memory inside it, and stay forbidden during a call.

**The cost.** None.

**The test.** `tensor_that_is_given_other_memory`, run by `tests/python/test_torch_chained.py`.
