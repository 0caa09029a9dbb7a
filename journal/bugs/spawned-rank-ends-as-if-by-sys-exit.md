# A spawned rank always ended as if by sys.exit()

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_spawned_rank_ends_as_if_by_sys_exit.py`. Its collectives were aborted after 10 s, and its exception was not quoted.

**The cause.** `multiprocessing` ends every spawned child that way, and PyTorch turns an exception into `sys.exit(1)`.

**The mend.** `_endings.py` records once how a process has ended. For a child it does so in a finalizer, and heeds the exception that was being handled at its `sys.exit`.

**The cost.** None.

**The test.** `tests/python/test_torch_endings.py`, with `spawn`, `fork` and `forkserver`.
