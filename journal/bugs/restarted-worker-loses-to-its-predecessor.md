# Rank 0 accepted a dead worker's answer, and its successor waited out the timeout

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P263.

**How it showed.** torchrun restarted one node's workers while rank 0, on another, still waited for them. One had already answered.

**Cause.** Rank 0 read the answers once.

**Mend.** While it waits for confirmations, it accepts a new answer for a rank that has not confirmed, and so has not joined. One from another host is an error, since others have read the list of hosts.

**Cost.** Up to three requests to the store for each rank that is slow to confirm, in each poll.

**Reproducer and test.** `test_a_restarted_rank_replaces_the_answer_of_its_dead_predecessor`, in `tests/python/test_torch_forming.py`.
