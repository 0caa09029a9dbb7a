# Checking lanes, frames and slices from outside

> **Proof.** In 30 storms with tensors of tens of MiB, real clients got no wrong answer and lost no input. A daemon with 16 lanes grew by more than the judge allows.

The reader wrote none of the changes since f8db37d1: shared windows and 16 lanes, inputs that pass through frames, polled accessors, `sliced` in the daemon, threads in switches, one receive buffer for a lane's planes, and the rule for restored copies.

## What was run

The recorder and its judge are those of [the last check](checking-release-0.5.md), and are not in this repository. No limit of that judge was changed. They gained:

- Chains of calls on 17 to 43 MiB, in place, apart or overlapping, with one or several ranks a host. Frames begin above 16 MiB, and at 100 Gb/s above 50 MB. So seeds 110 and 139 had 52 to 75 MiB, and seeds 101 and 103 used no frames.
- `sliced` in chains, inexact sums and steps. In seeds 106, 114, 124 and 134, steps summed up to 18 MB.
- Polled accessors, which make their copies late and in any order.
- Starvation of a daemon, by stopping it for 60 ms in every 75.

Each rank's memory is compared with a model after success and after failure, and again some time after release. A step must have one outcome on all ranks, and a send must not succeed without its receive.
Each fabric ran with its clients on four cores of a busy machine, so traffic was at the peak that those allowed.

| seed | commit | fabric | hosts, planes, lanes | faults: style and count | seconds | calls that succeeded, and that failed | of those, in chains on 16 MiB or more | objections |
|---|---|---|---|---|---|---|---|---|
| 101 | f623c484 | what ships | 4, 2, 4 | all: 62 | 40 | 10,742, 3,424 | 182, 106 | 1 |
| 102 | f623c484 | switch processes | 4, 2, 2 | starvation, pauses, kills: 38 | 40 | 333, 137 | 193, 97 | 0 |
| 103 | f623c484 | what ships | 4, 2, 16 | restarts: 176 | 40 | 11,625, 130 | 319, 88 | 0 |
| 104 | f623c484 | what ships | 4, 1, 3 | starvation, pauses, kills: 39 | 40 | 457, 163 | 377, 141 | 0 |
| 105 | f623c484 | what ships | 4, 3, 8 | ports and planes: 48 | 40 | 7,287, 302 | 171, 71 | 0 |
| 106 | f623c484 | what ships | 4, 2, 4 | partitions and reboots: 118 | 40 | 103, 82 | 80, 66 | 0 |
| 107 | f623c484 | DPDK | 4, 2, 2 | all: 44 | 35 | 225, 40 | 174, 26 | 0 |
| 108 | f623c484 | switch processes | 6, 1, 3 | all: 47 | 40 | 10,806, 85 | 102, 58 | 0 |
| 109 | f623c484 | what ships | 6, 2, 16 | restarts: 190 | 40 | 232, 51 | 149, 35 | 0 |
| 110 | f623c484 | what ships | 4, 2, 8 | all: 44 | 40 | 187, 98 | 144, 72 | 0 |
| 111 | f623c484 | what ships | 5, 4, 4 | all, for up to 4 s: 53 | 40 | 8,846, 3,258 | 136, 15 | 0 |
| 112 | f623c484 | switch processes | 4, 2, 2 | restarts: 119 | 40 | 464, 118 | 340, 97 | 0 |
| 113 | f623c484 | what ships | 4, 2, 4 | links, for up to 25 s: 48 | 40 | 12,969, 458 | 245, 24 | 0 |
| 114 | f623c484 | what ships | 4, 1, 8 | starvation, pauses, kills: 66 | 40 | 182, 17 | 111, 17 | 0 |
| 115 | f623c484 | what ships | 4, 4, 16 | ports and planes: 44 | 40 | 7,689, 528 | 223, 90 | 0 |
| 116 | f623c484 | what ships | 6, 2, 16 | all: 59 | 40 | 78,464, 3,832 | 203, 34 | 1 |
| 121 | f3f2e3a5 | what ships | 4, 2, 3 | all: 51 | 40 | 21,470, 5,861 | 348, 44 | 0 |
| 122 | f3f2e3a5 | switch processes | 6, 1, 3 | starvation, pauses, kills: 41 | 40 | 16,645, 2,741 | 193, 90 | 0 |
| 123 | f3f2e3a5 | what ships | 6, 2, 16 | restarts: 170 | 40 | 10,974, 3,531 | 214, 23 | 0 |
| 124 | f3f2e3a5 | what ships | 6, 2, 8 | partitions and reboots: 49 | 35 | 10,563, 4,510 | 62, 142 | 0 |
| 125 | f3f2e3a5 | what ships | 6, 2, 16 | all: 260 | 200 | 240,039, 14,582 | 1,130, 254 | 1 |
| 131 | ee159dc8 | switch processes | 6, 1, 2 | starvation, pauses, kills: 39 | 40 | 453, 113 | 344, 87 | 0 |
| 132 | ee159dc8 | what ships | 4, 2, 8 | all: 54 | 40 | 15,040, 6,462 | 137, 80 | 0 |
| 133 | ee159dc8 | what ships | 6, 2, 4 | restarts: 176 | 40 | 10,408, 124 | 260, 40 | 0 |
| 134 | ee159dc8 | what ships | 6, 2, 3 | partitions and reboots: 61 | 35 | 59, 116 | 42, 91 | 0 |
| 135 | ee159dc8 | what ships | 4, 2, 16 | starvation, pauses, kills: 45 | 40 | 8,021, 70 | 206, 46 | 0 |
| 136 | ee159dc8 | what ships | 4, 3, 1 | ports and planes: 42 | 40 | 488, 80 | 342, 54 | 0 |
| 137 | ee159dc8 | DPDK | 4, 2, 2 | restarts: 107 | 35 | 11,188, 1,467 | 146, 138 | 0 |
| 138 | ee159dc8 | switch processes | 6, 2, 3 | all: 50 | 40 | 8,353, 722 | 206, 42 | 0 |
| 139 | ee159dc8 | what ships | 4, 2, 8 | restarts: 186 | 35 | 274, 53 | 182, 40 | 0 |

In all there were 2,526 faults, 504,586 calls that succeeded, 53,155 that failed, 3,802 good steps and 1,397 sends of files. Calls and steps are counted on each rank.
Calls failed only in groups with timeouts of 2 s or less, or by aborts, deaths and mismatches that were made on purpose. Daemons logged `handed_over` over 1,000 times.

| calls in chains on 16 MiB or more | all | ordinary memory | shared memory | accessors | in place | `sliced` |
|---|---|---|---|---|---|---|
| succeeded | 6,961 | 4,204 | 1,447 | 1,310 | 3,403 | 2,611 |
| failed, with inputs intact | 2,208 | 1,415 | 379 | 414 | 1,058 | 828 |

**The check can fail.** `SlicedCopies::frame_for` was made to give slice 20 the frame that slice 19 still held. In 10 s with no fault, the judge objected to five ranks of one group. It also caught all 238 records that it spoilt itself.

## The objections

**Memory, with 16 lanes (P76), which [has since been traced](bugs/ended-groups-keep-every-tag.md).** A daemon may grow by 60 MB. One grew by 65 in seed 116, and one by 83 in seed 125. Both storms had crowds of small messages beside large calls. The other five with 16 lanes passed.
In seed 125 it had 52 MB after 50 s, 69 after 100 s, 81 after 150 s and 87 after 200 s, and kept that when idle. A daemon that was restarted reached 89 MB in 80 s, which suggests the peaks of load and not the number of calls.
[The sockets' buffers](bugs/receive-buffers-fill-slowly.md) explain 32 MiB. The guess that the allocator's arenas hold the rest was wrong: with `MALLOC_ARENA_MAX=1`, in a run of 130 s that the table omits, it grew by 70 MB. The rest was not traced, and a slow leak is not ruled out.

**A client ended by `SIGHUP`** in seed 101. It was stopped by a fault at the moment when the shell that had started the storm exited, so this is taken for the recorder's own doing. Its peers failed rightly.

## The tests' own changes

`tests`, `lab/soak/checkers`, `tools/tiers`, `scenarios` and `docs/promises.md` were compared from f8db37d1 to ca6f4b04. No scenario's limit and no line of `docs/promises.md` changed. These are looser:

| what | before | now |
|---|---|---|
| the copy of a stopped receiver | A file that was consumed after the stop, or written over, was saved | It is in doubt, and the changelog has the step. `test_a_stopped_receiver_is_moved_without_a_doubt` was renamed and expects that error, and `test_consumers_links_are_left_alone` excuses it. `copy_by_entries_doubts_consumed_files` was deleted, though its case now holds for every copy. Another known issue covers it |
| tests of live backups | A consumed file was saved in the copy | Several take an inventory first |
| the audit, and P47 and P50 in `tests/promises/judge.py` | no excuse | A consumed file may be in doubt after a lost disk. `judge.py` was narrowed to old disks after this reading. The audit asks for the message of a restore |
| a switch's longest tick | 4 times its setting | 8 times, up to 16 ms |
| huge pages for tenants' tensors | tested on slow links | tested at 10 Gb/s, since slow links now get none |
| `many_lanes_delay_a_slow_host` | an open bug on real processes, held to 1.3 | a simulated test, held to 1.04 of one lane. Nothing shows the mend on processes |
| the soak's checker of patience | Each unfinished stream is awaited | A growing one is not, while it has delivered all that it holds. Only `sliced` has those |
| failing seeds | | Eleven more are listed, all in new modes: five with 16 lanes, and six with slices. The tier skips one of them, 247 of `--lanes 16` |

Seed 654 of `--disputes --lanes 2 --lane-lag 4` passed at f8db37d1, failed at f623c484, and was skipped for a while. It is back in the tier and passes. So is seed 65 of `--with-slices --lossy`, which was not run here.

These were removed, and what replaces them is as strict:

- Three tests of the marks that copies no longer have, and `days_long_rsync_forgets_a_delivery`: by `test_shuffled_backups.py` and `TheArchiveAloneTellsOfADeliveryFromTheStart`, which use no real `rsync`.
- `first_start_in_a_copy_times_sends_out`: by `test_sends_wait_while_a_restored_copy_is_checked`, for sends to that host. It does not try sends from it.
- `receive_behind_an_own_part`, and PyTorch's expected failure: by tests that must pass.

## Not tried

More than six hosts, tensors over 75 MiB, `weft_set_pinning`, accessors that fail, real devices and adapters, any bound on time, resent bytes, real power cuts, etcd, tenants, PyTorch and NCCL.
Switches were killed, but not starved, and whether they used several threads was not recorded. The only restored disks were copies from a storm's start, so the rule for backups was read and hardly exercised.
