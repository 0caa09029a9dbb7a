# After an admission that timed out, `shrink` returned 2^64 - 1

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_shrink_reports_a_held_that_nobody_gave.py`. By the guide's recipe, each rank then applied its own gradients.

**Cause:** Only a rank's first word in a vote counts, and that was the admission's.

**Mend:** `shrink` ends that vote, and votes again in the successor. If the newcomers were admitted, it is refused as a step is. It also never votes for less than the rank's steps hold.

**Cost:** Nothing measurable.

**Test:** `test_a_shrink_after_a_failed_admission_gives_the_least_that_was_held` in `tests/system/test_steps_in_doubt.py`.
