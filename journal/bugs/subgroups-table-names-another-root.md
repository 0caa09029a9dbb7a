# A shrunk subgroup, and one of Gloo's, broadcast from another root

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `subgroups_table_names_another_root.py`.

**How it showed.** A broadcast succeeded with the data of another rank than `src`: after `shrink_group` of a subgroup, and in a subgroup of Gloo's after a `_reconfigure` of the default group.

**Cause.** PyTorch takes the excluded ranks for those of the default group as it fills the shrunk group's table. And Weft renumbered only its own groups.

**Mend.** Weft fills that table again, and renumbers the subgroups of every backend.

**Cost.** It wraps another private function of PyTorch.

**Test.** `roots_of_shrunk_and_foreign_subgroups` in `tests/python/test_torch_survivors.py`, which fails without the mend.
