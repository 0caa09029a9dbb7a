# The digest is taken in the call, by a child process (W32, H51)

> **State and trust.** No stamp shows every change, so the library reads each source; in a process, since a stuck thread keeps its own from exiting.

**The problem.** 0.3.3 took a source's inode, size and time of change for its content, and patched [each known exception](bugs/n-a-source-rewritten-early.md): a wait for the clock's tick,
a lease, two syncs, a digest on tmpfs, `FIEMAP` under an overlay. Stamps of whole seconds and writes into pinned pages still got other bytes saved, with success. And each patch was a call with no timeout.

## What stands for the content

| option | why not |
|---|---|
| A digest only if the stamp is fresh or the file is open for writing | Argued, not built. A checkpoint is sent when it is fresh, so the common case pays anyway. It stays wrong for a later mapping on tmpfs, a FUSE server with constant stamps, and cached attributes of a network's file system |
| A lease, held while the daemon hashes | Not built. It needs the owner, misses other machines' writers and mappings under an overlay, and blocks the application's next `open` |
| A reflink | Not built. ext4 has none, so it would be a second path beside another |
| **Always a digest** | Chosen. The call lasts as long as one reading |

The daemon takes the library's digest for its manifest and hashes nothing, so a file is still read twice at the sender, and once less on tmpfs.
The version remains only to end a send early. The daemon still hashes for a journal of 0.3 that was not hashed yet, and in the simulator.

**The cost,** for a closed, cached source on ext4, by `getrusage` and `/proc/PID/io` on a busy machine.

| | 0.3.3 | now |
|---|---|---|
| the application's CPU for 256 MiB, three runs | 1.0 to 1.6 ms | 73 to 88 ms, all before the call returns |
| the same for 4 KiB, mean of 100 | 0.05 ms | 0.44 ms |
| readings by the application, and by its daemon | 0 and 2 | 1 and 1 |

Wall times are from `bench/file_sends.py` on a quiet machine of 32 cores, over 4 Gb/s. Each is the median and range of three alternating runs, in milliseconds.

| files | calls, 0.3.3 | calls, now | until saved, 0.3.3 | until saved, now |
|---|---|---|---|---|
| one of 1 GiB | 0.2 (0.2 to 0.3) | 135 (135 to 138) | 2,657 (2,649 to 2,678) | 2,634 (2,626 to 2,675) |
| 8 of 128 MiB | 0.9 (0.7 to 1.0) | 166 (150 to 174) | 2,686 (2,665 to 2,687) | 2,406 (2,383 to 2,456) |
| 500 of 4 KiB | 165 (154 to 167) | 407 (392 to 438) | 251 (241 to 263) | 471 (452 to 505) |

So large files are saved no later. Each small one costs its caller 0.5 ms more, which about halves one thread's rate.

## Where the reading runs

A thread is the obvious place, and is not enough. Once a FUSE server has read a request, the kernel lets no signal end the wait, and a process with such a thread never finishes exiting.
So it is a `clone` that shares memory, which costs the same however large the application is. It drops the application's descriptors, or a stuck one would keep its pipes and its daemon's socket open, and passes the source back over a socket.

**A wrong guess:** that `CLOSE_RANGE_UNSHARE` over all descriptors copies none. It copies the lowest 64 and closes them, which calls their file systems, so one hung source failed a send from a sound disk
(`test_a_hung_source_holds_up_no_other_send`). A child that has not begun in half a second is now replaced by one that shares the descriptors. So is one that cannot see its path (`/dev/fd/7`) or pass its file.

**What is left.** Whoever closes a descriptor waits for FUSE's flush, and must share the table that it is in. A child does that too, so the application exits, but the table lives on.
Keeping sources in flight in a socket would avoid it, but uses up the user's allowance of such descriptors for all its programs.

## Tests

`tests/system/test_sources.py`, and `DigestedSource` in `tests/unit/node/file_source_test.cc`.

## What a second reader found

| fault | cause | mend |
|---|---|---|
| `/proc/cpuinfo` was saved empty, with success; 0.3 failed | the reading stopped at `st_size` | it goes to the real end, at the cost of one more `pread` |
| no program built with ThreadSanitizer could send | that takes `clone` for `fork`, and only the library's own build was checked | it is checked at run time |
| a Python signal handler's send to the name being read timed out, and the older file was saved | it waited for the call that it had interrupted | it finishes that call's work first |
| a process at `RLIMIT_NPROC` could not send | no thread | the caller read, with no timeout. Now the send fails, and names the limit |

No fault came of `SIGCHLD` handlers or `SIG_IGN`, `wait()`, stopping or interrupting the process group, a kill or `exec` in the call, POSIX locks, forked workers, 60 GiB of mappings, a thread's own directory, gdb or AddressSanitizer.
Under Valgrind `weft_connect` fails, as it did in 0.3. Six threads made 12,390 sends to three names through 104 kills and freezes of either daemon, and damaged one source in six just after its call: no name ever held wrong bytes or went back to an older file.

The daemon now refuses an order without a digest.

Two tests had stopped exercising what users can meet. `test_a_file_times_out_if_no_daemon_lives_to_read_it` replaces the one about hashing: a library's send waits behind other reads under each daemon, and it fails without the limit on fresh starts.
`test_many_files_share_the_disk_that_they_are_hashed_on` now gives the library the slow disk too, with the same files and timeout.

## Sends that 0.3 began

A journal with no digest used to be hashed after the upgrade, perhaps hours after its call, on the word of the time stamps. It is now recorded as failed. None of its bytes had been sent.
Only the simulator's disks, whose versions show every change, still resume one.

A journal with a digest used to resume, and the receiver saves only those bytes. But 0.3's daemon took that digest some time after the call, and only the source's stamp tied the two together.

| source under 0.3.3 | what could be saved |
|---|---|
| in memory, as on tmpfs | only the bytes at the call, whose digest is in the journal |
| on a local disk with fine stamps | the same, but for a device's writes into pinned pages |
| stamped in whole seconds, on FUSE or on a network | whatever it held when it was hashed, even if a program was half way through overwriting it |

**Mend.** Sends of the third kind fail, and are listed. The receiver keeps its half, and a new call under the same identity goes on from there, since it brings its own digest.
The journals of 0.3 and 0.4.0 look alike, but only 0.4 marks its state directory. So before an unmarked one with journals gets its mark, it gets the empty folder `transfers/hashed-late`. Journals now note the call's digest.

**Cost.** Sound sends of the third kind fail too, once. So does a send of 0.3 whose source is gone, though its receiver has all the bytes.

**Test.** `test_a_half_sent_file_fails_if_only_coarse_stamps_tie_it_to_its_call`, on the stored states of 0.2, 0.3 and 0.4. It fails without the mend. So does a run of the real 0.3 on ext4 with 128-byte inodes, which saved a mixture after the upgrade.

### What no release can tell

Take two histories under 0.3, on a local disk. In one the source holds X at the call. In the other it holds Y, and a device writes X into its pinned pages before the daemon hashes it. Before 0.3.3, a store through a mapping does the same.
Both leave the same source, the same stamps, the same journal and the same bytes at the receiver. So 0.4 either saves X in both, as 0.3 would have and as its documents said, or fails every half-sent file, which the upgrade promises to resume.
No script can show it without 0.3's programs. The same holds for a send of 0.3 that 0.4.0 has already taken over.

No caller of 0.4 can be misled: one that sends again under the same identity brings its own digest, and is refused if that differs (`DoesNotJoinATransferOfOtherBytesWithTheSameVersion`).
