# A tenant that removes a file during a live `tar` is locked out after the restore

> **Bugs of 0.4.0.**

**Found by** an outside test of files, in 2 of 8 backups under churn. It is open.

**How it shows.** The tenant cannot read the subfolder that held the file, and every send of its fails with an error that names `setfacl`.

**Cause.** Plain `tar` keeps no access lists. It has the file from `users/`, but its second name in `transfers/held` had gone when it got there. Only that name proves whose a file is, so the daemon leaves the folder closed.

**Why it stays.** A tenant can move in a folder with the operator's private files, which look the same. To guess by owner and mode would open those. No mend was tried. `tar --acls`, `cp -a` and `rsync -aAH` keep the lists.

**Test.** `tests/open_bugs/live_tar_locks_a_tenant_out.py`.
