# S6: a tenant hung the host's only disk thread

> **Bugs of 9d21989: names, secrets and tenants.** Opening a FIFO can wait for ever, so only regular files are opened.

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

## Why the daemon cannot mend it

The plan was a thread for each tenant, and to put files in place by `link` and a rename within one folder. A trial on tmpfs, outside the daemon, asked first which calls such a tenant can stop.
An ordinary user stalled the listing of a folder of its own, and then began a rename into it. Another process then tried each call, for another user:

| the tenant renames from | rename between folders | `link`, or rename within the other user's folder | make or look up a new name in `users/` | make a file in the state directory |
|---|---|---|---|---|
| a folder of its own, anywhere on that file system | waits | works | works | works |
| `users/` | waits | works | **waits** | works |
| the state directory | waits | works | works | **waits** |

The kernel locks both folders of a rename, the upper one first, before it checks whether the caller may change them. So a tenant can hold the lock of every folder above its own, which it must be able to pass through.
Then no call can make `users/UID` for a user who has had no file yet, on whatever thread. Only the end of the tenant's process, or of its FUSE connection, frees the lock, and the daemon has no privilege to bring about either.

The plan would still serve users whose folders exist. It was not built: recovery takes a partial file that is still there as proof that nothing was delivered, and after a `link` that is false.
A crash at that moment could deliver a file twice, or write again to one that a job is reading. So the bug stays open, and `/dev/fuse` must be kept from tenants.

One more way was considered: to keep tenants' folders out of the state directory. The tenant needs no folder of Weft's, though. Any that it may write on that file system gives it the lock of all renames, by the table's first row,
and its received files must be in one that it may write.

**A second trial** asked whether permissions can help. With the tenant's folder read-only and its parent only searchable, an ordinary user still made the `mkdir` of a newcomer's folder wait.
With the parent unsearchable it could not, but then it could not reach its own files either. So any layout in which tenants find their files by a path has the bug.
