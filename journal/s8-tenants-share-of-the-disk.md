# S8, F8 and F9: a tenant's share of the disk was counted wrongly

**How it showed.** A tenant that moved its received files filled the disk (S8). A file that had been admitted was refused when its receiver restarted (F8). An empty disk refused
a newcomer's file (F9).

**Cause.** The share counted what lay in the tenant's folder. A resumed file asked for its whole size again. Room that was promised to a tenant's files was given back only when that same tenant ran short.

**Fix.** `HeldFiles` keeps a hard link to every file that is admitted, named for its whole size. It counts until the link is its last name and a write lease shows that nobody has it open;
then it is freed. A lease overlooks descriptors made with `O_PATH`, so the file is emptied first, but only on ext4, XFS, Btrfs and tmpfs, where no reader can have been overlooked too. The link also tells a later daemon that the file was admitted. Before any refusal every tenant's figures are brought up to date. Tenants never get the last
1/32 of the disk, or the last GiB if that is less.

**Test.** `tests/system/test_tenants_disk.py`.

**Cost.** A removed file's space comes back only at the daemon's next sweep, when the next file comes or a second later or, with very many or very large files, up to a minute, and not while the daemon is down. The sweep is paced to take 1% of
a thread's time; this was not measured. There is a new folder, `transfers/held`, which 0.2.0 ignores: after going back to it, remove that folder. Files that 0.2.0 saved have no link, and count only while they lie in their tenant's folder.
