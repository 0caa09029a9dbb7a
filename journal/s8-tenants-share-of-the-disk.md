# S8, F8 and F9: a tenant's share of the disk was counted wrongly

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

**Left.** A tenant that holds removed files by `O_PATH` or by mounts gets a new share each time, until only the reserve is free: `tests/open_bugs/removed_files_fill_the_disk.py`. No way was found for a daemon without privilege
to see such a holder, and emptying an honest user's file is the worse fault.
