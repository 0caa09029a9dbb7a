# After a lost root and a split, every rank that repeated its step was excluded

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_lost_root_and_split_exclude_everyone.py`. The job ended with all ranks alive.

**Cause:** The empty step that was left stood, and the repeated call found no results for its broadcast.

**Mend:** A step in doubt keeps the lost root's error, and the repeated call returns that.

**Cost:** Nothing measurable.

**Test:** `test_a_repeated_step_whose_root_is_lost_costs_no_rank` in `tests/system/test_steps_in_doubt.py`.
