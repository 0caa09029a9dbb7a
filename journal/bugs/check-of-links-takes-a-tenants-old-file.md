# The check of a copy's links took a tenant's sound file away

> **Bugs of 0.4.0.**

**Found by** an outside test of [that check](live-tar-links-a-file-to-other-bytes.md), with `repro_a_copy_takes_a_tenants_old_file_away.py`. It breaks P330.

**How it showed.** A consumer linked a tenant's old file over a new one, and another user had lately received the same bytes. In a copy, both names went to `transfers/set-aside`.

**Cause.** The old file's record was in the archive, so only the other user seemed to have had those bytes.

**Mend.** A file stays if all its names are the tenant's own. A false link always has the earlier file's name too. It costs nothing.

**Test.** `test_a_tenants_old_file_stays_though_another_user_has_just_had_its_bytes`. The reproducer fired before the mend, and passes now.

The same outside test linked a sparse file of 100 GB, whose hashing held up all files (`repro_a_linked_sparse_file_stalls_a_copys_start.py`). A file is now hashed only if some record has its size. That has no test of its own.
