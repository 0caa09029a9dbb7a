# Rank 0 of an `ElasticJob` whose store was silent never exited

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_elastic_job_never_ends_beside_a_silent_store.py`. `close()` had returned.

**Cause:** Python joins an executor's thread at exit.

**Mend:** The lobby has a daemon thread, for which it waits 5 s.

**Cost:** Nothing measurable.

**Test:** `test_a_process_ends_beside_a_silent_store` in `tests/python/test_lobby.py`.
