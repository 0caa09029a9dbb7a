# A daemon whose state directory hung had to be killed

> **Bugs of 0.4.0.**

A reading of the code found it. On `SIGTERM` the daemon joined its disk's threads, and one of those was stuck in a call.

**Mend.** It waits 3 s for them, and then ends without them. To the disk that is a kill, which every record survives.

**Cost.** A slow disk's last call can be cut short.

**Test.** `test_a_daemon_stops_although_its_disk_hangs`, which fails without the mend.
