# S8, F8 and F9: a tenant's share of the disk was counted wrongly

> **Bugs of 9d21989: names, secrets and tenants.** A hard link counts a tenant's file wherever it goes.

**How it showed.** A tenant that moved its received files filled the disk (S8). A file that had been admitted was refused when its receiver restarted (F8). An empty disk refused
a newcomer's file (F9).

**Cause.** The share counted what lay in the tenant's folder. A resumed file asked for its whole size again. Room that was promised to a tenant's files was given back only when that same tenant ran short.

**Fix.** `HeldFiles` keeps a hard link to every file that is admitted, named for its whole size. It counts until the link is its last name and a write lease shows that nobody has it open;
then it is freed. The link also tells a later daemon that the file was admitted. Before any refusal every tenant's figures are brought up to date. Tenants never get the last
1/32 of the disk, or the last GiB if that is less.

**Test.** `tests/system/test_tenants_disk.py`.

**Cost.** A removed file's space comes back only at the daemon's next sweep, when the next file comes or a second later or, with very many or very large files, up to a minute, and not while the daemon is down. The sweep is paced to take 1% of
a thread's time; this was not measured. There is a new folder, `transfers/held`, which 0.2.0 ignores: after going back to it, remove that folder. Files that 0.2.0 saved have no link, and count only while they lie in their tenant's folder.

**A second reader** tried to lose a file, and did. The first fix emptied a file before it let go of it, because a lease overlooks descriptors made with `O_PATH`. It also overlooks a mount of the file,
as into a container, so a job whose weights had been replaced by a later transfer read an empty file, with no error. By reading, so could an `open()` that raced with the replacement. No file is emptied now.
Two kinds of file were never freed, and are now: one that an administrator had given to another owner, and one that was resumed in a copy of the state directory. Each of the three has a test.

## Removed files that are held without being open

**How it showed.** The second reader also found that a tenant who held removed files by `O_PATH` or by mounts got a new share each time, until only the reserve was free.

**Fix.** `LiveInodes` counts a file until inotify says that its inode is gone. Nothing is emptied.

The obvious way, to watch the file from the start, fails by the kernel's source: the end is reported when *any* name of an inode without links is let go of, and the daemon's own hard link is one. So the daemon keeps an `O_PATH`
descriptor by the name that the tenant gets. It removes the link first, then sets the watch through that descriptor, and then closes it. Such pins take an eighth of the daemon's descriptors at most.
Beyond its share of those, a tenant's new files lose their links at once, and are only watched. Half of that share is kept for large files.

**Test.** `test_a_removed_file_counts_while_it_is_held_without_being_open`, with few files and with more than can be pinned. An overflow of inotify's queue has no test.

**Cost.** A descriptor or a watch for each file. A tenant's files since the daemon's start are limited to its share of `fs.inotify.max_user_watches`: 4,096 before Linux 5.11, and since then
about 4,000 for each GiB of memory. A file that lost its link early, and was moved out of its folder, is forgotten at a restart. One that is still arriving then must be admitted again.

**A second tester** found two bugs that this fix had brought. Each has a test in `test_tenants_disk.py`.

- At first the link that went early was that of the tenant's smallest *saved* file. That moved the file's ctime, so a tenant that was sending it on was told that it had changed. Now only the arriving file loses its link.
- After a restart, files without links are counted by the walk of their folder. With 42,400 of them that outlasted the daemon's wait, and nobody took its result, so the tenant got a second share. Now the next file does.
  Files that are offered during the walk still passed: see the end.

What held: an overflow of inotify's queue, a limit of 400 watches, and 700 replacements of one file under that limit.

**Left.** Pins and watches end with the daemon, and a file without a name cannot be found again. So each restart can give a tenant one more share: see [the end](#across-a-restart).
To count such files until the machine restarts would take the share of an honest user whose container had long ended.

Two more ways were considered, and not built. A new daemon could ask whether the old inode still exists, but `open_by_handle_at` needs privilege. A process that outlives the daemon could keep its pins and its inotify
descriptor, and hand them to the next. That would hold, but such a process must survive upgrades and `weft down`, and carry the ledger that says whose each watch is.

**A trial outside the daemon,** as a user without privilege, on Linux 7.3. `open_by_handle_at` is refused, as expected. A watch that is set through the second name alone did report the true end, also while the first name was held by `O_PATH`,
which the reading of the kernel's source above had ruled out. Older kernels were not tried. So a new daemon could follow a file whose link is left, and the script would mostly pass. That was not built, since the bound would be the same:
a tenant need only wait a second, until the link is gone. Nor can the link be kept while the file is held, since only its removal shows that.

## Files that passed during the first walk

**How it showed.** The second tester found it. The disk's thread waited 50 ms for the walk, and then admitted the file as if the folder were empty.

**Fix.** Until a tenant's folder has been walked once, `assign` answers that it does not know yet. That transfer pauses and asks again, while the disk's thread serves the others. After a minute it fails with an error that says why.

**Test.** `test_a_file_waits_for_the_first_walk_of_its_tenants_folder`.

**Cost.** After a restart, a tenant's first files wait for the walk, and up to half as long again. The pause counts as progress, so behind a walk that hangs a send fails after that minute, and not after its own timeout.

A second tester cancelled files, and killed the receiver, during the walk of 150,000 names. Each file was saved whole or was cancelled, and another user's did not wait.

## Across a restart

**How it showed.** Each restart gave a tenant that held removed files one more share. There were three ways: a file that was removed before the restart, one that was removed after it and had no pin, and one that had lost its link early.

**Fix.** `InodeNotes` names every watched file in `transfers/unlinked`, and the next daemon counts them. It walks the tenant's folder once, and watches those that it finds again. A file without a pin is watched through its link.
What it cannot find counts until the machine restarts, or a new file gets its inode's number, and never for more than the least that the whole disk has held since.

**Test.** `test_so_it_does_if_the_daemon_restarts_around_its_removal`: all six cases fail without the fix. The script that showed the bug passes.

**Cost.** On a disk that holds much else, an honest user whose container has a replaced file mounted during a restart loses that much of its share until the machine restarts, or the operator removes `transfers/unlinked`.
So does one with thousands of small files who moves some out of its folder, or removes them while the daemon is down. Older releases ignore the folder.
The watch through a link was tried only on Linux 7.3. A kernel that reports the end early forgets that file, as before.

## What a tenant writes itself

**Still open:** `tests/open_bugs/tenant_fills_its_own_folder.py`. Those bytes count against the files that it is sent, but nothing stops the writing. A tenant must be able to remove its files, and Unix has one permission for removing a name and for making one.
The daemon could take that permission from a tenant beyond its share, but a file that is open already can still grow, and the tenant could no longer make room. Only the file system's quotas bound it, and those files are the tenant's own, so they apply.

A trial on a tmpfs confirmed both: once its folder was read-only, a user still filled the disk through a file that it had open, and could not remove that file.

## The records of transfers

**How it showed.** Each transfer leaves three small files for a day, and then 96 bytes for good. Nothing counted them once its file had gone, so a tenant that kept replacing a few small files filled the disk.

**Mend.** `RecordCounts` counts each tenant's transfers by day, in `transfers/counts`. What their records take is charged where it exceeds what the tenant's files do, which already include their own.

**Test.** `test_the_records_of_a_tenants_transfers_count_after_its_files_have_gone`.

**Cost.** Five system calls on the disk's thread for each file of a tenant. A tenant with many transfers and few files can be refused until its records have shrunk. Older releases ignore the folder.

### Of transfers that never began

**How it showed.** By reading, the cancellation of a transfer that never began left a record too, and passed no admission. So did a send that a later one had superseded before its first offer. A file that was refused left an empty partial file until the next sweep.

**Mend.** Any record without an admitted file is charged before it is written. A cancellation is refused once the tenant's records alone have its share, and then 64 more, so that sends which a full disk has refused can still be cancelled.
That is an explicit error, after which `weft.h` has always said that the file may still appear. A transfer that has a record can always be cancelled. A refused partial file is removed at once.

**Tests.** `test_so_do_the_records_of_transfers_that_it_cancels_before_they_begin` and the one after it. Both fail without the mend. The superseded send has no test of its own.

**Cost.** One more job on the disk's thread for such a record. A tenant that takes its share in files and then cancels without end holds up to three quarters of what tenants may use.

### Only 64 cancellations on a full disk

**How it showed.** In an outside test of tenants, the operator's files had filled a disk into its reserve. A tenant had 100 sends refused there, and could cancel only 64.

**Mend.** Beyond those 64, its records have a share of half of what is left of the reserve: some 30,000 on a disk of 32 GiB or more. **Cost.** A tenant can so take a quarter of the reserve for two days, and of the rest again after a restart.

**Test.** `test_a_larger_reserve_takes_more_such_cancellations_but_is_not_used_up`, which fails without the mend.

## Inodes

**How it showed.** In an outside test of files, 1,400 sends of 100 bytes used up the inodes of a 64 MB ext4, and the operator could no longer send.

**Cause.** Shares counted only bytes. A transfer leaves up to four inodes for a day or two.

**Mend.** Those have a share of the free inodes, less a reserve, where the file system reports any. **Cost.** Two `statvfs` for each file of a tenant, which is refused sooner on a disk with few inodes.
Files older than two days are not counted as their tenant's inodes, so only the reserve bounds those.

**Test.** `test_a_tenant_has_only_its_share_of_the_inodes`, which fails without the mend.
