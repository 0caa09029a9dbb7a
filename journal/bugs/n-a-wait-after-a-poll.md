# A poll took away the timeout of the first wait

> **Bugs of 9d21989: PyTorch and Python.** After `is_completed()`, a message's first wait did not get its timeout.

**How it showed.** A tester of the clients called `is_completed()` on a message, and then waited for 20 s. It timed out after the group's 2 s.

**Cause.** The poll set the timeout running, and nothing could lengthen it afterwards.

**Fix.** The first `wait(timeout)` holds the message's timeout again, for as long as its own is longer.

**Test.** `waits_after_polls`.

**Cost.** None. A timeout of less than a second cannot be held, so a poll still sets that running for good.

**A second tester** found that a later message to or from the same peer, awaited by another thread, times out only when that first wait has run out.
