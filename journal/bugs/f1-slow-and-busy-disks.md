# F1, F2, H8: slow and busy disks failed files, and a hung one did not

> **Bugs of 9d21989: files.** Files timed out on slow and busy disks and while they were hashed, and a hung source outlasted its timeout.

**How it showed.** 90 MB to a disk of 4 MB/s was saved over 30 Mb/s and failed over 200 Mb/s. A file of 1 kB timed out during a checkpoint. 48 files that were hashed at once all timed out.
And a source that hung during hashing held its send for a second for each 10 MB. Soak seeds 960009872 and 960040769 were the first two, and the soak had stopped drawing slow disks after they failed it.

**Cause.** A disk's work was invisible until it was over, so a guessed allowance stood in for it, too short for many files and too long for a hung one. And the receiver took in whatever the page cache held, so that one sync could outlast any timeout.

**Fix.**
- Every task of a disk tells its last progress: the return of one of its own calls, or of a call ahead of it. Later work never counts, or a busy host would hide a hung file. On the pool that reads and hashes, "ahead" means any call while the job waits for a thread, and calls that began earlier once it runs.
- The sender counts that for what it is waiting for. The receiver puts it in every answer, and answers WORKING while a turn, a journal or an outcome waits for the disk. A transfer that waits for a place or a name counts the work of those that hold it.
- Work that is done again could count for ever. So the receiver's counts for six attempts while nothing more is saved, and bytes that are read again do not count.
- Writes wait while more is unsynced than the disk lately saved in a second and a half. The bound is the disk's and not each file's, since a thousand small bounds add up to a large one.
- A receiver forgot a waiting request after 200 ms without an offer, though a busy sender offers more rarely. It now keeps it for 8 s.
- Soak seeds 10904 and 11389 then showed questions that hung. A receiver with no room for a question kept requests that it had answered already; the question used to time out, and now counted others' work as progress. An answered request now makes way.

**Tests.** `BusyDisk.*`, `DiskProgress.*`, `tests/system/test_slow_disks.py`, the seeds in `tests/unit/soak/slow_disks_test.cc`, and `weft soak --slow-disks` in the soak's tier.
Plans have changed since seeds 5069928 and 5088964 failed, so they are run with the disks that they had, but need not be the same stories.
The checker *nothing hangs* now takes a send's count of disk steps for movement, as it takes its count of bytes, but only if a simulated disk at either end has really worked.

**Cost.** New fields and a new state in answers, which 0.2.0 ignores; a receiver of 0.2.0 keeps the old allowance for its check. The speed of files was not measured. The bound on unsynced bytes starts at 2 MiB and
grows at most fourfold with each sync, and a disk whose every sync takes a second or more, however little it holds, is left with 2 MiB at a time. A small file still waits behind a checkpoint's writes at each of its steps.

**A wrong first try** reckoned the disk's rate from how long a sync took. But a sync also saves what is written while it runs, so the next one can be large and quick, and the bound then grew far too much. It is now reckoned from a batch's first write.

**Left.** One call that takes longer than the timeout cannot be told from a hang.

**A second reader** timed one file against 0.2.0, on a loaded machine. 1 GB took 2.9 to 3.3 s with either release in memory, and 3.2 s against 2.9 s on a disk (three runs each).
With 20, 100, 250 and 500 ms added to every sync, 200 MB took 1.2, 3.7, 9.6 and 22 s, against 1.1, 2.8, 6.6 and 13 s (one run each).
With an allowance for hashing put back, both tests of a disk that hangs during it fail. Seed 1506 of `--lanes 3` is one more question that hung: it fails if answered requests do not make way, and is now in the test.
A sender whose daemon kept restarting [never timed out](n-a-files-sender-keeps-restarting.md). A disk that slows suddenly was not tried.
