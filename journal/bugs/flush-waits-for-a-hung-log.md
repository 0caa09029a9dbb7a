# Flushing or closing waited without a limit if the file system of the daemon's socket hung

> **Bugs of 0.4.0.**

It was recorded as [a cost of an earlier mend](../w34-sends-that-nobody-waits-for.md).

**Cause.** A flush wrote each unjournaled send to a log beside the socket, and held the client's lock meanwhile.

**Mend.** A side process writes the log. It is waited for one second, and not again until it has ended. If it ends later, it erases what it wrote. Beside a running daemon a flush no longer writes there at all.

**Cost.** While that file system hangs, sends are not logged. A flush still names those that are not journaled.

**Test.** `test_send_fates.py::test_a_flush_ends_though_the_log_hangs`.
