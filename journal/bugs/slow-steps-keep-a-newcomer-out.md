# No process could join an `ElasticJob` whose steps took a third of its timeout

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_slow_steps_keep_a_newcomer_out.py`. There was no fault.

**Cause:** An offer took four commits, under one deadline.

**Mend:** The lobby's thread looks by itself, so the next commit has the offers. The deadline counts from when the job last took note of the offer.

**Cost:** Nothing measurable.

**Test:** `test_offers_are_found_while_the_job_is_in_a_step` in `tests/python/test_lobby.py`.
