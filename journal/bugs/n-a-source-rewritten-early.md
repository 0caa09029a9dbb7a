# A source that was rewritten before a daemon looked

> **Bugs of 9d21989: files.** A source that was rewritten before a daemon looked at it was saved with the new bytes.

**How it showed.** A tester of the core began a send without waiting, and opened the same path for the next checkpoint. In 13 of 100 tries the send succeeded, and the receiver held an empty file.
With the sender's daemon paused or restarting it happened every time.

**The cause.** The library only opened the file. The version that every later check compares with was taken when a daemon got round to the descriptor, and anew by each daemon.

**The fix.** The library takes the version, and leaves it in the request's slot, which outlives daemons. The kernel stamps changes by a clock that ticks every 1 to 10 ms, so a rewrite of the same size
within one tick would have had the same version. After a fresh change the call therefore waits for the next tick.

**The test** is `test_a_source_that_is_rewritten_before_a_daemon_looks_is_not_saved`.

**The cost.** Up to one tick for a file that has only just been written. Removing or renaming a source just after the call now always fails the send, as [the documents](../../docs/files.md) say; before, it passed if it came before the daemon.
A file system whose stamps are coarser than the kernel's tick can still hide a rewrite of the same size.

**A second tester** found no fault. 150 files, some by hard links, were each sent three times under one identity while daemons were killed, and all were saved. All of 100 rewrites of the same size gave an error.
By reading, a forged version gains a tenant nothing, since a daemon opens by path only what that tenant owns.

## Changed through a mapping

**How it showed.** A tester of the core wrote a checkpoint through `mmap`, sent it, and changed its last page. The send succeeded with the changed bytes, 4 times of 4, with no fault.

**The cause.** The kernel stamps a file when a store faults. A store to a page that is already dirty does not, and on tmpfs none need.

**The fix.** On a disk the library syncs the file, which makes its pages fault again. It skips that if it is granted a lease for reading, which proves that nobody has the file open or mapped for writing.
Under overlayfs a lease overlooks a mapping whose descriptor is closed, so there it always syncs. For a file in memory it takes a digest, which the daemon compares with its own. Later changes fail the receiver's check, as before.

**The test** is `test_nor_is_one_that_is_changed_through_a_mapping`, on disk and on tmpfs.

**The cost.** The call lasts as long as that sync or that reading. A writer that opens the file within the microseconds of the lease waits for it, or is refused if it must not block, and the sender gets a `SIGURG`, which is ignored by default.
The digest lies in a word of the slot that was unused until the outcome, and in a new field of the sender's journal. A daemon of 0.3.2 ignores both.

**Not chosen.** A digest of every source would read each file once more within the call. `sync_file_range` does not reach the file under an overlay.

**A second tester** found two faults. Under an overlay that writes to tmpfs the change was still saved, since the overlay hides what lies under it and the sync does nothing there.
Now a file under an overlay gets a digest too, unless `FIEMAP` shows that it is on a disk. That costs one more reading on layers without it, such as ZFS. The same test has the case.

**H51,** since [mended by replacing all of this](../w32-the-digest-is-taken-in-the-call.md). The sync has no timeout, so the call hangs with the source's disk, where 0.3.2 timed out by name. A plain limit would fail the long sync of a large checkpoint on a sound disk,
and a sync in pieces does not reach under an overlay. The fix stays, since it prevents wrong bytes.

**What held.** Unchanged sources of 0 bytes to 70 MB on disk, on tmpfs and in a memfd, sparse ones and a tenant's, sent again under one identity and across kills, also with 0.3.2 on either side.
A writer that opened the source 96,000 times during 129,000 sends waited at most 7 ms, was refused in 1% of the opens that must not block, and caused no `SIGIO`.
