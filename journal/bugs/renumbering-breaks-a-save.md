# A loss that renumbers the ranks fails an `async_save` that is under way in a subgroup

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_renumbering_breaks_an_async_save.py`. It breaks P255, and is **open**.

**How it showed.** Ranks 1 and 2 of an `ElasticJob` saved in a group of their own, and rank 0 died. Both saves raised `ValueError`, and no checkpoint was written. If rank 3 dies, no number changes and the save ends.

**Cause.** PyTorch's save keeps its coordinator's number in the default group from its start. A vote [renews the subgroup's table of those numbers](death-ends-an-elastic-job-with-subgroups.md#what-that-mend-broke), so the number then names another rank.

**Why that mend stays.** Without it a broadcast in a lasting subgroup came from another root, in silence, which is worse. Nor can the table of a savers' group alone stay old: the next save looks up its own present number there.

**Test.** `renumbering_beside_a_save` in `tests/python/test_torch_survivors.py`, expected to fail.
