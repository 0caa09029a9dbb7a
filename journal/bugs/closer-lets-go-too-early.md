# The closer process let go of a tenant's descriptors before the daemon had ended

> **Bugs of 0.4.0.**

**Found by** CI, under ASan. It came with the mend for machines without `pidfd_open`.

**How it showed.** A pipe that a tenant had passed was closed while one of the killed daemon's threads was still closing its files.

**Cause.** The closer took a new parent for the daemon's end. The kernel gives it one once all threads have only begun to end.

**Mend.** It believes its pidfd where it has one. Otherwise it also waits until `/proc` counts no other thread.

**Cost.** None.

**Reproducer and test.** `test_the_closer_process_lets_go_of_nothing_until_the_daemon_has_ended`, in `tests/system/test_tenants_places.py`, met the race once. Nothing forces it.
