# A host cannot be upgraded from 0.4.0 under its running jobs

> **Bugs of 0.4.0.**

**Found by** [a second reading](second-reading-for-0.4.1.md) of the promises. It breaks P72.

**Cause.** The library of 0.4.0 speaks version 5 of the protocol between library and daemon, and the daemon serves only 6 and 7. Several mends changed that protocol, and [the layout of a slot](restarts-put-off-a-queued-calls-timeout.md).

**Closed** in 0.5, which [runs beside no earlier release](../no-code-for-old-programs.md).
