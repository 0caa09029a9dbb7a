# The first daemon in a live copy took a tenant's whole file from its name

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `restore_sets_a_whole_file_aside.py`. It breaks P203 and P330.

**How it showed.** Under eight senders, 5 names in 10 copies by `cp -a` were empty after the restore, and their whole files lay in `transfers/set-aside`.

**Cause.** A tenant's whole file has two names before its rename. A copy that meets it then, and again under its final name, rightly links them. [The check of links](live-tar-links-a-file-to-other-bytes.md) took it for a half file unless a record said *saved*.

**Mend.** The digest in the partial file's own record proves it whole, whatever that record's outcome. If the copy has missed even that record, nothing tells it from a half file, and it is still set aside.

**Cost.** The file is hashed.

**Test.** `test_a_whole_file_keeps_its_name_though_the_copy_met_it_on_its_way` in `tests/system/test_false_links_in_backups.py`. The reproducer passes.
