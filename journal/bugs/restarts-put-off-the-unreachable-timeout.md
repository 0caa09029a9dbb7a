# The unreachable timeout began again with each restart of the waiting host's daemon

> **Bugs of 0.4.0.**

**Found by:** An outside test that checks clients' histories, with `repro_restarts_put_off_the_unreachable_timeout.py`. The call then waited for its whole timeout.

**Cause:** The slot kept the suspect, but the new daemon's evidence began at zero.

**Mend:** If the new daemon soon sees the same symptom, it counts on from what was kept. Its own downtime does not count.

**Cost:** Nothing measurable.

**Test:** `test_restarts_put_off_no_timeout` in `tests/system/test_absent_ranks.py`.
