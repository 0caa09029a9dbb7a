# A live `tar` stored a file as a link to other bytes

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

## What is left

`tests/open_bugs/live_tar_links_a_file_to_other_bytes.py` shows the first.

- A link between two finished files keeps its name, since `ln -f old new` by a consumer leaves the same archive. Its delivery is in doubt.
- So does one in a tenant's folder if the backup missed its record, or the other file's is archived, or the tenant has renamed it. The outside test still meets the first of these; sending the file again then replaces it.
- A wrong file can be read until the daemon has started. A tenant has its access back a moment before the check.
- By reading, a record can be stored as such a link too. It then counts as damaged.
