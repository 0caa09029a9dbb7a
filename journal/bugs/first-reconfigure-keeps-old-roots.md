# After a job's first `_reconfigure`, a subgroup broadcast from another root

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `first_reconfigure_keeps_old_roots.py`, in [an earlier mend](reconfiguring-leaves-roots-stale.md). It breaks P1.

**How it showed.** A job made a subgroup, and then dropped rank 0. A broadcast from rank 1 succeeded with the data of the new rank 0.

**Cause.** A subgroup's members were followed by their handles, and none is known before the first `_reconfigure`.

**Mend.** Until then a member is known by its first rank and its host, which its handle shows.

**Cost.** If a newcomer in that first call shares both with a member which is renumbered, PyTorch may refuse that member as `src`. Use `group_src`.

**Test.** `test_a_subgroup_follows_the_first_change_of_ranks` in `tests/python/test_torch_survivors.py`. Both cases fail without the mend.
