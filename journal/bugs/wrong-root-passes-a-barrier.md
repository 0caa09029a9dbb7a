# In a group that had shrunk, a step with a root out of range passed the others' plain barrier

> **Bugs of 0.4.0.**

**Found by:** An outside test of the client, with `repro_wrong_root_passes_a_barrier.py`. The step should have been refused.

**Cause:** For ever after a loss, such a root made an empty step, for the sake of ranks that had not yet heard of it. That step's barrier had no label.

**Mend:** Steps show a loss to all ranks at once, so all refuse such a root. Only a group from `shrink` still makes the empty step, until its first collective.

**Cost:** Nothing measurable.

**Test:** `test_a_root_that_all_know_to_be_gone_starts_nothing` in `tests/system/test_steps_in_doubt.py`.
