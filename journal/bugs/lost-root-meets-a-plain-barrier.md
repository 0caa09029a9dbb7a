# An empty step met a plain barrier, and ranks then summed different steps

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_lost_root_meets_a_plain_barrier.py`. A lost root leaves such an empty step.

**Cause:** A step's barrier had no label.

**Mend:** The barriers of steps and of admissions have labels of their own.

**Cost:** The ranks of a group that makes steps or admits need one release of the library. Otherwise they get `WEFT_MISMATCH`.

**Test:** `test_a_loss_in_the_barrier_is_told_by_the_next_step` in `tests/system/test_steps_in_doubt.py`.
