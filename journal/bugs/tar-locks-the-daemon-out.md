# After a plain `tar`, the daemon is locked out of folders that a tenant made

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P330, and is **open**.

**How it showed.** A stopped daemon's state was moved by `tar`. Each send into a folder that a tenant had made then failed, even after the guide's `setfacl`.

**Cause.** Plain `tar` drops access lists, and with them the entry for the daemon's user. Only a folder's owner or root may set a list, so a daemon without privilege cannot put it back.

**What changed.** The guide names `tar --acls`, and its `setfacl` includes the daemon's user.

**Test.** `tests/open_bugs/tar_locks_the_daemon_out_of_a_tenants_folder.py`, whose control has that option.
