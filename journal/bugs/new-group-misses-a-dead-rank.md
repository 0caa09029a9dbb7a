# After a rank had died, new_group waited out its timeout

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_new_group_misses_a_dead_rank.py`. The error named nobody.

**The cause.** The ranks meet through the store, and watched nothing else.

**The mend.** They poll the store, and `LossWatch` asks the default group about the new group's ranks. The loss of any other rank is ignored, so that survivors can form a group. A timeout names the missing ranks.

**A second loss** at first still cost the timeout: `weft_group_has_left` gave up on a failed group, and the rank was read from the words of its error. It now answers then too, and still returns that error, which programs use as a probe. A host that is asked after a rank of a failed group reports the departure beside the failure. One of 0.4.0 does not.

**The cost.** Rank 0 can notice the last rank up to 0.25 s late. The error no longer says how the rank ended.

**The test.** `after_a_death` and `after_a_departure`, run by `tests/python/test_torch_forming.py`. For a second loss, `after_a_second_death` there, and `test_a_failed_group_still_tells_who_has_left` in `tests/system/test_absent_ranks.py`. Both hang without the mend.
