# After `shrink_group`, the job waited its whole timeout for a second rank that had died

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_shrunk_group_waits_for_a_dead_rank.py`. `weft_group_drop` and `weft_group_subset` did the same.

**Cause:** A daemon missed a rank only in groups that it had joined.

**Mend:** `MembershipTable` counts each incarnation's groups. One that is in none can never join a subset or a successor. An operation that waits for an absent rank has its host look that up.

**Cost:** Two new kinds of membership packet, which 0.4.0 drops. A stalled operation may send one a second for each absent rank.

**Test:** `test_a_subset_misses_a_rank_that_went_before_it_joined` in `tests/system/test_absent_ranks.py`.
