# After an admission that timed out on some ranks, `shrink` ignored their `held`

> **Bugs of 0.4.0.**

**Found by:** An outside test of the client, with `repro_shrink_ignores_held_after_a_partial_admit.py`. Ranks that gave 10 to 13 were told 13.

**Cause:** The first mend of this kind voted again only if all had tried to admit.

**Mend:** An admission no longer fixes a rank's `held`. If the others decide while it is still open, and hold more than this rank, its `shrink` gets `WEFT_EXCLUDED`.

**Cost:** Nothing measurable.

**Test:** `test_a_shrink_after_a_failed_admission_gives_the_least_that_was_held` in `tests/system/test_steps_in_doubt.py`.
