# A tenant's memory counted for good if inotify had refused to watch it

> **Bugs of 0.4.0.**

**Found** by a reading of the code.

**Cause.** `MemoryLedger` learns that lent memory has gone from a watch. If the daemon's user had none left as the client connected, that memory's count never came back, and an overdraft barred its tenant until a restart.

**Mend.** The ledger keeps the file open, and tries for a watch again whenever a tenant connects. To refuse the client would have shut out honest tenants, whose memory has no holes and needs no watch.

**Cost.** A descriptor for each such file, and the memory of one that counts stays until a watch can be had. A daemon that could get no inotify instance at all is as before.

**Test.** `MemoryLedger.AShareComesBackThoughItsMemoryCouldNotBeWatchedAtFirst`, which fails without the mend.
