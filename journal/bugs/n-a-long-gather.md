# A long gather failed the next collective

> **Bugs of 9d21989: PyTorch and Python.** Its messages were no progress for a rank that had gone on, so the ranks now end it together.

**How it showed.** A tester of the clients ran a gather, and an uneven all-to-all, for 5 s under a timeout of 3 s. A rank whose own part had ended timed out in the next barrier.

**Cause.** Those calls, and scatter, are made of messages, whose progress counts only in their own queues.

**Fix.** The ranks end such a call together. They vote, by all-reduces of one byte, until all are done. A rank that is busy votes several times in a timeout, and if its messages stall they fail the group.

**Test.** `exchange_that_outlasts_the_timeout`.

**Cost.** One small all-reduce for each such call, and no rank leaves it early. The ranks agree on voting when they form a group, through PyTorch's store. With a rank of 0.3.1 among them nobody votes, and the bug remains.

## After a long broadcast

A second tester got no wrong result from random collectives of eleven types, in place and strided, with a rank of 0.3.1 or restarting daemons. But the reverse order failed, as in 0.3.1.
A broadcast's root can end long before a rank behind a slow cable. Its next gather, scatter or all-to-all began its messages at once, and they timed out.
They now wait for the roll call, which is in the broadcast's queue. That costs each such call the latency of a barrier. The test is `exchanges_after_a_long_broadcast`.

## F25: behind a broadcast that the script has not waited for

The same tester found that the timeout remained then, since the roll call ran beside the broadcast and ended at once on every rank.

**Fix.** A rank starts the roll call only when the collectives before it have ended there. The other ranks wait in theirs, for which the broadcast's progress counts.
A sparse all-reduce has later steps too, and does the same. Nothing changes between the ranks, but a rank of 0.3.2 does not wait, and can still cause the timeout.

**Tests.** `gather_behind_a_long_broadcast`, and `short_timeout_behind_a_gather_that_waits` for what follows.

**A second tester** found that the fix let results land out of order. It asked whether an earlier call had ended with `done()`, which also copies the output, and did so in any order and in the script's thread.
Of several all-gathers into one tensor an older result could stay. It now asks with the new `weft_peek`, which copies nothing; the test is `results_land_in_order_before_a_gather`.
Random asynchronous collectives held, and so did aborts, signals, mismatches and destroying the group while a roll call waited.

**Cost.** Collectives that are started behind such a call do not overlap with those before it.

**Still open.** The calls behind the roll call are held back too, and no timeout runs before its call has started. So the roll call waits only for collectives whose timeout is no longer than that of any call that is held.
If the script shortens the timeout meanwhile, the bug is as it was. To mend that too, a rank that is still busy would have to vote in the group of the steps, which changes what ranks say to one another and adds a round to every exchange. That was not tried.
