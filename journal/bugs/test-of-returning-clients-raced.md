# The test of a returning client's place failed by chance

> **Bugs of 0.4.0.**

**Found by** a run of CI, at a load of 160.

**How it showed.** In `test_a_new_process_does_not_get_the_place_of_one_that_has_yet_to_return`, the returning process was not welcomed. It did not repeat in 192 further tries.

**Cause,** by reading. The test finds the new daemon with a client of its own. That one counts until a background thread has unmapped its memory, so that nobody can pile up mappings. If that thread is late, the test has 257 clients, and not 256.

**Mend.** The probe names a version that the daemon refuses, so nothing is mapped. The assertions are the same.

**Cost.** None.

**Test.** That one, in `tests/system/test_returning_clients.py`.

**Second reading.** The cause fits the code, and the tests are as strict as before.
