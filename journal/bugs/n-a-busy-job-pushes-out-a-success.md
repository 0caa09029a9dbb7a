# A busy job pushes out a success

> **Bugs of 9d21989: clients and departures.** The log of successes holds runs, so a busy queue needs one entry.

**How it showed.** A tester of the core let a rank finish its last all-reduce and leave, while its last acknowledgement was lost. Another job on its host made 5,000 operations, and the daemon restarted.
The peer was told that the rank had left "without starting allreduce".

**The cause.** The log that outlives the daemon was one ring of 4,096 operations for all groups. A peer that is cut off asks much later than a few round trips.

**The fix.** An entry is a run of consecutive operations, which grows in place, so a queue needs one entry however busy it is. Of 8,192 entries, the one that has not grown for longest is used again.
A run's length shares one word with its checksum, so a daemon that dies while it writes loses nothing that was logged before.

**The tests** are in `success_log_test.cc`, and `test_a_sender_that_missed_the_end_is_answered_after_the_receiver_has_gone[100]`.

**The cost.** The file `successes` grows from 128 to 384 KiB, and a success costs a few look-ups in place of four stores. A daemon of 0.3.0 reads the first operation of each of the first 4,096 runs, and this release reads all that 0.3.0 wrote.
The log is still bounded: 8,192 other queues that succeed on the host before the peer asks push a run out.

**A second tester** killed three daemons 124 times under loss, and started each time at random this release or 0.3.0 on the same files. All 390,000 calls, in 2,400 groups whose ranks left at once, gave the right result.
A message that followed a long run, and whose peer had not called, never succeeded. Nor did anything fail in 120 kills of this release alone, on two lanes.
