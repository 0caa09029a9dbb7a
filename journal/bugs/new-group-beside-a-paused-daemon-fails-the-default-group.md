# A new_group with a short timeout, beside a paused daemon, destroyed the default group

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_new_group_beside_a_paused_daemon_fails_the_default_group.py`. The pause lasted 16 s, and the default group's timeout was ten minutes.

**The cause.** The backend took a silent daemon for a full one, and tried another group's connection with the new timeout. When that passed, the library gave the daemon up for all groups of that connection.

**The mend.** `weft_connect_spare` tells a refusal from silence, and `weft_is_broken` replaces the trial. A join on a shared connection gets that connection's timeout. Groups beyond the eighth share only with an equal timeout, unless the daemon refuses. A process's first group now waits its whole timeout for the daemon too, unless its job can go on without the host.

**The cost.** Two more functions in the C API. Beside a dead daemon's socket, `init_process_group` says that it waits, and no longer fails after 10 s.

**The test.** `short_timeout_without_a_daemon`, run by `tests/python/test_torch_forming.py`. Also `test_the_first_group_waits_for_its_daemon`.
