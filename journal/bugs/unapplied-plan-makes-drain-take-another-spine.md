# A first plan that was never applied made `weft drain` take another spine

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_unapplied_plan_makes_drain_take_another_spine.py`.

**The cause.** A controller that restarted took its names from `cabling.toml`. The grid that was in force had no labels to replace them.

**The mend.** Under a grid, the controller puts the numbered names back.

**The cost.** None.

**The test.** `test_a_first_plan_that_is_not_applied_renames_nothing`, in `tests/system/test_old_records.py`.
