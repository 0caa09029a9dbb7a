# F11, F23: a connection for every process group

> **Bugs of 9d21989: PyTorch and Python.** Process groups share connections beyond the eighth, and wait for a daemon that restarts.

**How it showed.** `new_group()` failed while the daemon restarted. Eight ranks on a host could have only 32 groups.

**The cause.** Each process group made a connection. That fails at once while the daemon is down, and a daemon serves 256.

**The fix.** A process makes eight at most, and further groups share the least used. If connecting fails it shares one, or tries again for the group's timeout; for its first connection, for ten seconds if the socket exists.
A group that cannot be formed now gives its connection back.

Smaller things were mended with it. `reduce` and `reduce_scatter` take complex tensors, and lists under `autocast`. `all_to_all_single` refuses rows that the ranks do not divide. `StillPendingError` is a `RuntimeError`.
The result of a functional collective is accepted, and a DTensor is refused in words; that has no test.

**Tests.** `test_torch_cases.py`: `many_groups`, `test_a_group_is_formed_while_a_daemon_restarts`, `what_gloo_takes` and `refused_calls_do_nothing`.

**The cost.** Groups that share a connection share its memory, and all failed if one gave up on a frozen daemon, [until a later mend](frozen-daemon-fails-an-idle-group.md).

That a late rank got less than the timeout has [an entry of its own](f23-a-late-rank.md).
