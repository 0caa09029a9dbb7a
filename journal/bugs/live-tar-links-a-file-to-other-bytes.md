# A live `tar` stored a file as a link to other bytes

> **Bugs of 0.4.0.**

An outside test of file transfers found it, with `tar -cf - cluster.toml host1/state` beside a running receiver. After the restore, 2 MB of a 12 MB file had its final name.
In a second case a tenant's file had the bytes of one that the operator had removed, and sending it again answered *saved*.

**Cause.** Given several paths, GNU tar remembers every inode, and not only those with several names. It stores a file as a link if it has met its number before: as the partial file, or as another file that has been removed since.
[Keeping partial files to one name](backup-keeps-half-of-a-tenants-file.md) does not prevent that, and the daemon never learns that a consumer has removed a file of the operator's.

**Mend.** The first daemon in a copy looks at each file that has several names in the state directory (`false_links.cc`). Nothing is deleted: a wrong name moves to `transfers/set-aside`, and is logged.

| the file | what happens |
|---|---|
| is also a partial file | It loses that name, or a resumed transfer would write into it. Unless a record shows it to be whole, it loses its final names too. |
| does not match the last delivery to its name, and has not been written since | That delivery is put in doubt. |
| the same, and the daemon held it for a tenant, but it has the digest of another user's file | It also loses that tenant's names. |

**Cost.** That daemon walks the state directory once, holds the last two days' records in memory meanwhile, and hashes such files. In the copy of a receiver that ran or was killed, a delivery is in doubt if a consumer has put a link to an older file in its place, or has linked it and written to it in its first second.

**Test.** In `test_false_links_in_backups.py`, the four cases of wrong bytes fail without the mend. The outside test of the half file passes, for the operator and for a tenant, once it waits for the daemon to start. In that of the removed files, no wrong one is called saved, and those that have a record leave the tenant's folder.

## A file that came during the backup

At first a link between two finished files kept its name, since `ln -f old new` by a consumer leaves the same archive. But a copy now knows [when it was begun](backup-without-times-confirms-a-missing-file.md), and a false link befalls only a file that came later.
Its name is set aside if it is a link to another name, has the bytes of a delivery to that one, and not those of any to its own. [Anything else may be the file that it replaced](restore-empties-a-linked-name.md).

The cost: a consumer's own link from one received name to another that gets a file during the backup, or shortly before one that outlasts its latest marks, moves to `transfers/set-aside` too.
`test_a_file_that_came_during_the_backup_keeps_no_name_with_other_bytes` fails without the mend, and the first reproducer passes.

## Taking away the cause

If the backup has missed the new file's record, the archive is that of a consumer's `ln old new`, and nothing in the copy can tell them apart: the records may have been read at any earlier time. So the daemon now keeps such links from arising.

- [As for tenants](backup-keeps-half-of-a-tenants-file.md#another-files-bytes), no arriving file gets the inode of one that `received/` has held within a day. The daemon does not see those removed, so it retires each number as it delivers the file, lists those in use with each inventory, and retires any that leaves the list. On ext4, 4 or 5 of 24 files had an earlier one's inode before, and none has now.
- A new file can also get the inode of a record that has been collected. Such a link is surely false, and whichever name came first was removed during the backup. So a name that neither a receipt nor the inventory bears out is set aside. Before, it stayed, with the record's bytes.

**Cost.** One empty file for a day for each delivery, beside the two of its record. After 30,000 older files were removed at once, the next delivery took 4.4 s on a busy machine, not 0.4, to get past their inodes. That counts as progress, and a bound on it would leave the hole open.

`test_no_file_gets_the_inode_of_one_that_the_operator_has_removed` and `test_a_file_whose_record_was_missed_keeps_no_name_with_the_bytes_of_a_collected_record` failed without these.

## What is left

The check now goes by [one rule](../one-rule-for-restored-copies.md), which also reads the archive.
`tests/open_bugs/live_tar_links_a_file_to_other_bytes.py` shows the first.

- A new file can still get the inode of one that the daemon never knew: a consumer's own that no inventory has seen, or one under `tar`'s other paths. So it can if the backup takes over a day. That link keeps its name if no record describes the removed file, or the backup has missed the new one's. Sending the file again replaces it.
- A wrong file can be read until the daemon has started. A tenant has its access back a moment before the check.
- By reading, a record can be stored as such a link too. It is then set aside.
