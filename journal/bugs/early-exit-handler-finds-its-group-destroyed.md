# An exit handler that was registered before init_process_group found its group destroyed

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_early_exit_handler_finds_its_group_destroyed.py`. Under Gloo it works.

**The cause.** The backend registered its own handler with the first group, and the latest runs first.

**The mend.** Groups are closed when `atexit` drops its handlers' arguments, which is after it has called them all. After an exception they are closed as early as before, so that a handler's calls meet no others.

**The cost.** None.

**The test.** `tests/python/test_torch_endings.py`, with `plain late returns`.
