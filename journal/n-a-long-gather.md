# A long gather failed the next collective

**How it showed.** A tester of the clients ran a gather, and an uneven all-to-all, for 5 s under a timeout of 3 s. A rank whose own part had ended timed out in the next barrier.

**Cause.** Those calls, and scatter, are made of messages, whose progress counts only in their own queues.

**Fix.** The ranks end such a call together. They vote, by all-reduces of one byte, until all are done. A rank that is busy votes several times in a timeout, and if its messages stall they fail the group.

**Test.** `exchange_that_outlasts_the_timeout`.

**Cost.** One small all-reduce for each such call, and no rank leaves it early. The ranks agree on voting when they form a group, through PyTorch's store. With a rank of 0.3.1 among them nobody votes, and the bug remains.
