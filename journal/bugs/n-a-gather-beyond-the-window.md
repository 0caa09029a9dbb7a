# A gather of more than 257 ranks timed out while it advanced

> **Bugs of 9d21989: PyTorch and Python.** Ranks that the root's window had not reached timed out while it advanced.

**How it showed.** A tester of the clients gathered, and scattered, 96 MB among 270 ranks in 40 s, under a timeout of 20 s. It timed out. With 250 ranks it did not.

**Cause.** The root starts 256 messages at a time, and every other rank its one message at once. Those beyond the root's window saw no progress until it reached them.

**Fix.** The [votes](n-a-long-gather.md) now give the least distance of any unfinished message. Every window covers the 128 distances from there, so the timeouts of messages beyond those are held.
To hold all but the root's would need no new vote. But a send whose acknowledgement never comes would then wait for ever, and an all-to-all has no root.

**Tests.** `gather_beyond_the_window`. `message_that_stalls_beyond_the_window` shows that a held message still times out.

**Cost.** In a group of more than 129 ranks, a message that stalls far ahead is timed only once the others have caught up. A vote has four bytes in place of one.
The ranks agree on that as they form a group. With a rank of 0.3.2 among them they vote as before, and the bug remains, as it does under a timeout of less than a second, which is never held.

**A second tester** stopped and killed ranks, cut a cable and gave it a wrong MTU during exchanges with held messages: every rank got its error in time. A daemon's restart and a rank of 0.3.2 did no harm.
