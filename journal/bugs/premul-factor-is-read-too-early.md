# A premultiplied sum used the old value of a factor that an unfinished call wrote

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_premul_factor_is_read_too_early.py`. The sum was wrong, with no error.

**The cause.** The backend read the factor at the call, and the library never knew of that tensor.

**The mend.** `await_contents` first waits for the callbacks before the call, and for the calls that write the factor.

**The cost.** Such a call blocks until then.

**The test.** `factor_that_an_unfinished_call_writes`, run by `tests/python/test_torch_chained.py`.
