# A group that had failed worked again after a restart

> **Bugs of 9d21989: clients and departures.** Only a failed operation carried a group's failure over a restart of the daemon.

**How it showed.** A tester of the core killed a rank, saw `WEFT_PEER_LOST` from `weft_find_sender` on another host, and restarted that host's daemon. A message between two ranks there then succeeded.

**Cause.** The library repeats a failure to the next daemon, but knew of one only from an operation that had failed. An idle rank knew nothing.

**Fix.** As soon as a daemon knows that a group has failed, it notes that in the memory of each client that has a rank in it. The library reads the notes when it reconnects.
To remember the error of `weft_find_sender` would have mended only the case that was found, and not every error of that call is the group's.

**Test.** `test_a_failure_that_no_operation_has_reported_outlasts_a_restart`.

**Cost.** 1 KB of the client's memory for each failed group that it has not left. The notes take the last 8 MiB of its 64 GiB of addresses.
At first they lay behind the slots, which moved every buffer and failed a test that looks for one there.
A daemon writes notes only for a library that asks for them, so any mixture with 0.3.0 behaves as 0.3.0 did.

**Left.** A host that never got the news cannot keep it. Its ranks hear when they next need another host.

A second tester failed every other of 600 groups, left some, and restarted both daemons three times. The failed ones stayed so, and no sound one failed.
