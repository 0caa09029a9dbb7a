# After a script's own `_reconfigure`, a subgroup broadcast from another root

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_reconfigure_leaves_a_subgroups_roots_stale.py`. Gloo does the same.

**Cause.** PyTorch finds `src` and `dst` in a table that it fills when a group is made. Only an `ElasticJob` renewed those of subgroups.

**Mend.** A subgroup's members are known by their handles. The tables follow, whether the default group has changed or the subgroup itself. Both callers share `rank_tables.py`.

**Cost.** A script that named a subgroup's ranks by their numbers from before a `_reconfigure` must now use the present ones. A rank that is new to a subgroup has no number in its table, so PyTorch refuses it as `src`: use `group_src`.

**What that mend broke.** At first it forgot a rank that was dropped, so one that came back was lost to its subgroups (`repro_returning_rank_is_lost_to_its_subgroups.py`, of an outside test). Its handle is now kept.

**Test.** `roots_after_reconfiguring` in `tests/python/test_torch_survivors.py`. The reproducer showed both of its halves before the mend.
