# After Ctrl-C in a blocking call's first 50 ms, destroy_process_group waited out the timeout

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_early_interrupt_makes_destroy_hang.py`. A later Ctrl-C did no harm.

**The cause.** Python raised between the call's start and PyTorch's `wait()`, and only an interrupted wait marked work as given up.

**The mend.** A blocking call notes which thread is to wait for it. If that thread destroys the group instead, the call counts as given up.

**The cost.** None.

**The test.** `interrupted_before_the_wait`, run by `tests/python/test_torch_cases.py`.
