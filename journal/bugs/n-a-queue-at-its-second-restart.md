# Operations posted in advance timed out at a second restart

> **Bugs of 9d21989: clients and departures.** A new daemon forgot a queue's progress if its first operation ended before the next was read.

**How it showed.** A tester of the core posted receives in advance, fed them twice a second, and restarted the daemon twice, more than a timeout apart. The group failed with "keeps restarting".

**Cause.** It came with the mend of [H3](h3-a-restart-is-no-progress.md). Progress is written only to the slot of the next operation, and a new daemon hands it down the queue as it reads them.
If the first ended before the next had been read, there was nothing to hand down.

**Fix.** A group remembers, for each queue, when the last operation ended that an earlier daemon had had.

**Test.** `test_a_queue_that_has_advanced_between_two_restarts_outlives_the_second`. Its first form passed on the old code, probably because the receiver reconnected before the senders. It now stops the receiver until the send is there.

**Cost.** An entry for each queue that was in use at the restart. No format changed.

A second tester let such a queue advance over three restarts, and then only restarted the daemon. It still timed out.
