# A file never timed out while its sender's daemon kept restarting

> **Bugs of 9d21989: files.** The slot keeps a file's headway, so restarts of its own daemon put off no timeout.

**How it showed.** `./dev promises 71 --only restart_loop`: the receiver's cable was dead, the sender's daemon was killed about every second, and a send with a timeout of 2 s still waited after 12 s.

**Cause.** The library repeats a request to each new daemon, which gave it a whole timeout. Questions and cancellations had the same fault.

**Fix.** As [for collectives](h3-a-restart-is-no-progress.md), the slot keeps the last progress and the first restart since. A later daemon that gets the request a timeout after that restart fails it at once.
Only `Headway` counts, which no restart undoes: more bytes at the receiver than ever before, a journal with a turn and a digest, and work of the receiver's once there is a turn or while the send waits for a place.
A send that outlasts its timeout under one daemon has made progress too, so two restarts during a long hashing do not fail it.

**Tests.** `test_a_file_times_out_while_its_senders_daemon_keeps_restarting`, whose two cases still wait after 30 s without the fix, and `FileCallers.ARestartedSenderReportsOnlyRealHeadway`.
By hand, with a timeout of 2 s and a restart every 0.6 s: 12 MB arrived over 10 Mb/s through 18 restarts, and a cancellation to a paused host failed after 3.2 s.

**Cost.** No format changed. Availability: over 1 Mb/s the same restarts now fail the send. Before, it saved nothing through 11 to 21 restarts in a row, and had 176 kB after 45.

**Left.** The check is made only when a daemon starts, so the error can come up to a timeout later than a collective's.
The soak has no slots, so its *nothing hangs* still judges files only from the end of the faults.

**The rest, in 0.3.1.** A second reader found that a daemon which always ran for longer than the timeout, but never long enough to hash the file, held the send for ever.
Work that a restart undoes now counts under four daemons at most between one lasting headway and the next (now `test_a_file_times_out_if_no_daemon_lives_to_read_it`).
So a send can fail if its daemon restarts six times during one hashing. Counting only a longer life than any before was rejected, since two restarts could then fail it.
