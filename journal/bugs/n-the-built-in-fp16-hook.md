# DistributedDataParallel's built-in FP16 hook failed an assertion

> **Bugs of 9d21989: PyTorch and Python.** It cannot read a future from Python, so its Python form is registered instead.

**How it showed.** A tester of the clients registered `BuiltinCommHookType.FP16_COMPRESS`, and the first `backward()` raised PyTorch's internal assertion.

**Cause.** That hook is C++, and wants a future of a TensorList. One that is completed from Python holds a Python object.

**Fix.** For a model over this backend, `_register_builtin_comm_hook` registers PyTorch's `fp16_compress_hook`, which computes the same. TorchScript could make a typed future, but would run its callbacks on threads whose order the backend cannot keep.

**Test.** `built_in_hooks`. **Cost.** The backend wraps one more method of PyTorch. As under any Python hook, one bucket is in flight at a time.
