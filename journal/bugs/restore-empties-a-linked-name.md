# The first daemon in a live copy emptied a name whose file a consumer had linked

> **Bugs of 0.4.0.**

**Found by** an outside test of backups, with `restore_empties_a_linked_name.py`. It breaks P41 and P330. [The mend of `tar`'s false links](live-tar-links-a-file-to-other-bytes.md#a-file-that-came-during-the-backup) brought it, and no release had it.

**How it showed.** A consumer kept each checkpoint by `ln latest kept/N`. A backup read `latest`, the next checkpoint arrived, and the backup read its record. After the restore there was no `latest`. Under load that befell about one copy in 15, with every tool.

**Cause.** A linked file that did not match a record from the time of the backup was taken for a false link. But a file whose replacement the backup has missed does not match either.

**Mend.** The name is set aside only if the file is provably another name's: it has that name too, and the bytes of a delivery to it, and not those of any to this one (`false_links.cc`). Otherwise it stays, and the later delivery is in doubt.

**Cost.** A false link to a file that has no record [keeps its name](live-tar-links-a-file-to-other-bytes.md#what-is-left), as it did before. A consumer's link from one received name to another is still set aside if a file comes for the second during the backup. Its bytes stay under the first.

**Test.** All four cases of `test_a_linked_file_keeps_its_name_if_the_backup_missed_its_replacement` in `tests/system/test_false_links_in_backups.py` fail without the mend. The reproducer passes.
