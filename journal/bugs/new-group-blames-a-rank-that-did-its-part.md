# new_group failed on rank 0 if one rank formed the group and left before another had confirmed it

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_new_group_blames_a_rank_that_did_its_part.py`. The slow rank then waited out its timeout.

**The cause.** Rank 0's last wait failed for the loss of any rank.

**The mend.** `LossWatch` tells whom it has found gone, and that wait heeds only ranks that have not confirmed.

**The cost.** None.

**The test.** `tests/python/test_torch_forming.py`, with `beside_a_rank_that_has_done_its_part`.
