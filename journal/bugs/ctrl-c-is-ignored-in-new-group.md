# new_group ignored Ctrl-C while the daemon was down or paused

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_ctrl_c_is_ignored_in_new_group.py`. It lasted until the daemon was back.

**The cause.** Connecting and joining wait in the library, which looks for no signals. `split_group`, `shrink_group`, `_reconfigure` and accepting an invitation did too.

**The mend.** `interruptibly` makes all those calls on a thread apart.

**The cost.** A short-lived thread for each.

**The test.** `interrupted_without_a_daemon`, run by `tests/python/test_torch_forming.py`.
