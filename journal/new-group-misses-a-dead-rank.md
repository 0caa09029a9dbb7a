# After a rank had died, new_group waited out its timeout

**How it showed.** An outside test of the PyTorch backend found it, with `repro_new_group_misses_a_dead_rank.py`. The error named nobody.

**The cause.** The ranks meet through the store, and watched nothing else.

**The mend.** They poll the store, and `LossWatch` asks the default group about the new group's ranks. The loss of any other rank is ignored, so that survivors can form a group. A failed group remembers only its first loss, so a second is still found by the timeout, which now names the missing ranks.

**The cost.** Rank 0 can notice the last rank up to 0.25 s late.

**The test.** `after_a_death` and `after_a_departure`, run by `tests/python/test_torch_forming.py`.
