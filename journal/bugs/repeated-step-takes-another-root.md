# A broadcast step that was repeated after a timeout took another rank's bytes

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_repeated_step_takes_another_root.py`. It took a death and then a split.

**Cause:** The failed call left the group renumbered, so the same root named another rank.

**Mend:** `Lineage` keeps the group that the application sees apart from the latest one. A call that fails on one rank alone shows nothing, and the next goes on from the latest.

**Cost:** Nothing measurable.

**Test:** `test_a_repeated_step_keeps_its_root_and_tells_of_earlier_losses` in `tests/system/test_steps_in_doubt.py`.
