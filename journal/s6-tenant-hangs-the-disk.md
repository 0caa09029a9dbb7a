# S6: a tenant hung the host's only disk thread

**How it showed.** A tenant kept exchanging a file in its folder with a FIFO whose lock it held. Soon nobody's files could leave or reach that host.

**Cause.** The receiver looked at a name and then opened it. Opening a FIFO takes its lock, even with `O_NONBLOCK`, and no signal ends that wait.

**Fix.** A name that a tenant controls is opened with `O_PATH`, examined, and only then opened through `/proc/self/fd`. Sources that are reopened after a restart had the same
fault. The disk thread also enters no mount inside a tenant's folder, and no longer walks that folder itself: a thread of the tenant's does, and is waited for for 50 ms at most.

**Test.** `DirectoryDiskTest.DoesNotWaitForTheLockOfAFifo`. Mounts are not tested.

**Cost.** One more open and close for each such file; not measured.

**Left, by reading.** The disk thread still renames into tenants' folders. A tenant who may use FUSE could hold a folder's lock, by listing it into memory that its own file system
serves. That was not tried.

**A second reader** read the change and found no fault in it, but tried no mounts and no FUSE.

**Tried since, and still open.** `tests/open_bugs/locked_folder_hangs_the_disk.py` shows it, with `userfaultfd` standing in for FUSE. It is worse than was thought: the daemon need not touch the tenant's folder.
The tenant's own rename into its locked folder waits while it holds the lock that every rename between folders of that file system needs. So a thread for each tenant would not be enough.
The daemon would also have to put files in place without such renames, or each tenant would need a file system of its own.
