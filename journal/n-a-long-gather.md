# A long gather failed the next collective

**How it showed.** A tester of the clients ran a gather, and an uneven all-to-all, for 5 s under a timeout of 3 s. A rank whose own part had ended timed out in the next barrier.

**Cause.** Those calls, and scatter, are made of messages, whose progress counts only in their own queues.

**Fix.** The ranks end such a call together. They vote, by all-reduces of one byte, until all are done. A rank that is busy votes several times in a timeout, and if its messages stall they fail the group.

**Test.** `exchange_that_outlasts_the_timeout`.

**Cost.** One small all-reduce for each such call, and no rank leaves it early. The ranks agree on voting when they form a group, through PyTorch's store. With a rank of 0.3.1 among them nobody votes, and the bug remains.

## After a long broadcast

A second tester got no wrong result from random collectives of eleven types, in place and strided, with a rank of 0.3.1 or restarting daemons. But the reverse order failed, as in 0.3.1.
A broadcast's root can end long before a rank behind a slow cable. Its next gather, scatter or all-to-all began its messages at once, and they timed out.
They now wait for the roll call, which is in the broadcast's queue. That costs each such call the latency of a barrier. The test is `exchanges_after_a_long_broadcast`.

**Still open (F25):** if the script has not waited for the broadcast, the roll call ends at once on every rank, and the timeout remains.
Holding the roll call back until the collective before it has ended should mend that. But the calls behind it would be held too, and their own shorter timeouts would not run, so it was not tried.
