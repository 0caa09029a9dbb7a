# A new fabric listed an earlier one's sends as its own failures

> **Bugs of 0.4.0.**

**Found** by an outside test of files. An application sent a file beside a daemon that was down, and a new fabric was then made on the same disks. Its `weft status` listed that send as lost.

**Cause.** The folder `intents` was not among the entries that a claim sets aside.

**Mend.** It now goes with the received files, and comes back with them. That costs nothing.

**Test.** `test_a_send_that_no_daemon_took_stays_with_its_own_fabric`, which fails without the mend.
