# A live backup held half of a tenant's file under its final name

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with one `cp -a` beside a tenant's sends. The restored daemon called the file saved.

**Cause.** A tenant's file got its second name in `transfers/held` as it began. Backup tools read an inode with several names once, and link the others to that copy. They met the half-written file first, and the saved one later.

**Mend.** Until the file has all its bytes, that name is a symbolic link. It becomes a hard one before the digest is checked.

**Cost.** About ten more system calls for each file of a tenant. A daemon of 0.4.0 that finds such a link goes on counting 16 KiB for it.

**Test.** `test_a_file_has_one_name_until_it_is_whole`, which fails without the mend. The outside test passes with `cp` and `tar`.

## Another file's bytes

The same test found that `tar` stored a new file as a link to an old one, even another tenant's, if the old one was removed during the backup and ext4 gave the new one its inode.
A restored daemon cannot tell that from a file that its tenant has renamed. And without second names, a file that is moved away would escape its tenant's share at a restart.

**Mend.** As it frees a tenant's file, the daemon notes the inode's number in `transfers/retired`. A new partial file that gets such a number within a day is left there, empty, and another is made.

**Cost.** One inode for a day or two for each file of a tenant's that is removed, and two system calls for each file that arrives. A backup that takes over a day is not covered.

**Test.** The outside test passes, and so does `test_no_file_gets_the_inode_of_one_that_a_running_backup_may_have_read`, which fails without the mend.
