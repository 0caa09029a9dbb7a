# A vote does not release an attempt that waits for another thread's call

> **Bugs of 0.4.0.**

It is the cost of [a mend for checkpoints](death-ends-an-elastic-job-with-subgroups.md#what-that-mend-broke), and is **open**.

**How it shows.** Rank 0's attempt has a thread make a call in a subgroup with rank 1, and waits for that thread. Rank 2 dies, and rank 1 goes to vote without making the call. Rank 0 follows only after the subgroup's timeout.

**Cause.** A rank aborts only the groups on which its attempt has called, from its own thread, autograd or a callback. To abort other threads' calls too made checkpoints mix two steps. No other mend has been tried.

**Test.** `in_another_thread` in `tests/python/test_torch_vote_beside_a_thread.py`, expected to fail. The other case is its control.
