# A source that was rewritten before a daemon looked

**How it showed.** A tester of the core began a send without waiting, and opened the same path for the next checkpoint. In 13 of 100 tries the send succeeded, and the receiver held an empty file.
With the sender's daemon paused or restarting it happened every time.

**The cause.** The library only opened the file. The version that every later check compares with was taken when a daemon got round to the descriptor, and anew by each daemon.

**The fix.** The library takes the version, and leaves it in the request's slot, which outlives daemons. The kernel stamps changes by a clock that ticks every 1 to 10 ms, so a rewrite of the same size
within one tick would have had the same version. After a fresh change the call therefore waits for the next tick.

**The test** is `test_a_source_that_is_rewritten_before_a_daemon_looks_is_not_saved`.

**The cost.** Up to one tick for a file that has only just been written. Removing or renaming a source just after the call now always fails the send, as [the documents](../docs/files.md) say; before, it passed if it came before the daemon.
A file system whose stamps are coarser than the kernel's tick can still hide a rewrite of the same size.

**A second tester** found no fault. 150 files, some by hard links, were each sent three times under one identity while daemons were killed, and all were saved. All of 100 rewrites of the same size gave an error.
By reading, a forged version gains a tenant nothing, since a daemon opens by path only what that tenant owns.
