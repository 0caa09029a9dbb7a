# The test of descriptors that never close failed by chance

> **Bugs of 0.4.0.**

**Found by** a run of the system tests at a load of 110.

**How it showed.** `test_connections_that_never_close_keep_out_only_their_own_user` waited in vain for the tenant to be barred. The log showed that it had been barred, and let in again.

**Cause.** A thread of the test held a pipe's lock, in `splice`. The C library signals every thread when a process changes its user, which the test does for each connection. The thread let go each time, and on a busy machine for long enough that all 700 closes ended. Tried alone, 300 changes of user released a close that had been stuck.

**Mend.** Another process holds the lock, and that close then stays stuck. The assertions are the same.

**Cost.** None.

**Test.** That one, in `tests/system/test_tenants_places.py`.

**Second reading.** The three tests that use the lock are as strict as before.
