# An `ElasticJob` never began if a founder died before the last one arrived

**Found by:** an outside test of going on without lost hosts, by reading the code.

**Cause:** The first `size` arrivals were the founders, dead or alive.

**Mend:** Each arrival has all who wait give their handles anew, and the first `size` to do so found the job.

**Test:** `test_a_founder_that_has_died_is_replaced` in `tests/python/test_lobby.py`.

**What is left:** A founder that dies after giving its handle, and before the first barrier, ends the job. No mend has been tried.
