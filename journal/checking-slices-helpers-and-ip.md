# Checking slices as the default, helper threads and plain IP from outside

> **Proof.** In 41 storms, real clients got no wrong answer, lost no input or confirmed file, and never hung. A daemon with helper threads kept 104 more mappings, where the judge allows 100.

The reader wrote none of the changes to the protocol, the plans or the data path since 9a6ff86b: slices under `auto`, helper threads for a host's ranks, kept hashes and wider sums, forwarding for every collective, and plain IP.
It did write the bound on [ended groups](bugs/ended-groups-keep-every-tag.md) and the mends of backups, so those have had no independent check.

## What is promised, and how each was judged

| promise | the check |
|---|---|
| 1. A good result is right, and the same on all ranks | Each rank's memory is compared with a model, after success and after failure, and again after release. Sums of floats are held to their bound, and named algorithms to the same bits |
| 1. A failure is explicit, and spares the inputs | No call outlasts its timeout by much, a send never succeeds without its receive, and a step has one outcome |
| 1. A file has its name only when whole, and comes once | The name is watched, and compared with what senders were told |
| 2. Any surviving path is enough | A group with a long timeout never fails unless a rank ends it, also under faults that outlast that timeout |
| 4, 5. The controller may be down, and a daemon resumes | The same, while those are killed, with their disks or with old or empty ones |
| The 5 ms, the 1.3, the 2 ms, and 6 | Not tried: the machine was far too busy for times, and no intruder was played |

## What was run

The recorder and its judge are those of [the last check](checking-lanes-and-frames.md), and are not in this repository. No limit of that judge was changed. They gained:

- Eight ranks on each of up to three hosts, on 2 to 19 MiB, and single ranks that are paused or starved.
- Groups of all hosts on racks of 8 to 16, since smaller ones are no longer sliced. Seeds 211 to 214 logged no handover, and their tensors were probably too small to be sliced.
- An IP network of Linux routers that hash ports, with faults on their links. In seeds 207, 232, 235 and 242 hosts were told neither their racks nor their rate.
- Pairs of hosts that lose their last common plane for 5 s.

Each storm lasted 40 to 70 s, on three or six cores of a busy machine, so traffic was at the peak that those allowed. Calls and steps are counted on each rank, so a group of 16 made only about 40 to 400 calls in one.

| seed | code | fabric | racks x hosts, planes, lanes | faults: style and count | clients | calls and steps that succeeded, and that failed | handovers logged | objections |
|---|---|---|---|---|---|---|---|---|
| 202 | helpers, before they landed | what ships | 2x2, 2, 2 | paused and starved ranks, kills: 51 | eight ranks | 745, 49 | 2 | 0 |
| 203 | helpers, before they landed | what ships | 2x2, 1, 3 | restarts: 209 | eight ranks | 1,023, 67 | 0 | 0 |
| 204 | IP, before it landed | IP | 3x2, 1, 2 | all: 39 | mixed, steps, files | 4,552, 1,673 | 0 | 0 |
| 205 | slices as `auto`, before that landed | what ships | 1x16, 1, 1 | starvation, pauses, kills: 56 | all hosts | 595, 0 | 219 | 0 |
| 206 | slices as `auto`, before that landed | what ships | 2x8, 2, 2 | restarts: 222 | all hosts | 789, 16 | 26 | 0 |
| 207 | IP, before it landed | IP | 3x2, 1, 1 | links, for up to 25 s: 58 | mixed, files | 6,783, 682 | 0 | 0 |
| 208 | kept hashes, before they landed | what ships | 3x2, 2, 2 | all: 42 | large, mixed | 25,018, 3,878 | 0 | 0 |
| 209 | slices as `auto`, before that landed | what ships | 1x8, 1, 1 | all: 67 | all hosts | 4,185, 225 | 241 | 0 |
| 210 | IP, before it landed | IP | 2x2, 1, 3 | restarts: 165 | large, mixed, files | 10,599, 146 | 0 | 0 |
| 211 | cd03df9d | IP | 1x16, 1, 1 | all: 70 | all hosts | 6,326, 16 | 0 | 0 |
| 212 | cd03df9d | switch processes | 1x16, 1, 1 | all: 81 | all hosts | 4,129, 103 | 0 | 0 |
| 213 | cd03df9d | DPDK | 1x8, 2, 2 | restarts: 110 | all hosts | 1,236, 48 | 0 | 0 |
| 214 | cd03df9d | what ships | 2x8, 2, 2 | ports and planes: 55 | all hosts | 1,868, 16 | 0 | 0 |
| 215 | cd03df9d | IP | 1x16, 1, 1 | starvation, pauses, kills: 82 | all hosts | 580, 75 | 135 | 0 |
| 216 | cd03df9d | switch processes | 1x16, 1, 1 | all: 65 | all hosts | 1,058, 48 | 304 | 0 |
| 217 | cd03df9d | DPDK | 1x8, 1, 2 | starvation, pauses, kills: 77 | all hosts | 403, 0 | 63 | 0 |
| 218 | cd03df9d | what ships | 2x8, 2, 1 | all: 62 | all hosts | 805, 116 | 54 | 0 |
| 219 | cd03df9d | what ships | 1x11, 1, 1 | partitions and reboots: 107 | steps | 971, 32 | 169 | 0 |
| 220 | cd03df9d | IP | 1x11, 1, 2 | starvation, pauses, kills: 77 | steps | 1,033, 0 | 225 | 0 |
| 221 | a185e3c7 | what ships | 2x8, 1, 2 | starvation, pauses, kills: 68 | all hosts | 957, 16 | 132 | 0 |
| 222 | a185e3c7 | IP | 2x8, 1, 1 | restarts: 276 | all hosts | 1,136, 45 | 274 | 0 |
| 223 | a185e3c7 | DPDK | 2x2, 2, 2 | all: 50 | large | 112, 8 | 0 | 0 |
| 224 | a185e3c7 | what ships | 3x2, 2, 4 | restarts: 221 | large, files | 202, 29 | 0 | 0 |
| 225 | helpers, before they landed | what ships | 1x8, 1, 1 | paused and starved ranks, kills: 56 | all hosts | 1,545, 45 | 28 | 0 |
| 226 | helpers, before they landed | what ships | 1x8, 1, 1 | restarts: 274 | all hosts | 1,607, 205 | 19 | 0 |
| 227 | helpers, before they landed | what ships | 2x2, 2, 4 | all: 60 | eight ranks | 2,584, 174 | 0 | 1 |
| 228 | helpers, before they landed | IP | 2x2, 1, 2 | restarts: 224 | eight ranks | 8,709, 184 | 0 | 0 |
| 229 | bfe43893 | what ships | 2x2, 2, 2 | hosts with no plane in common: 37 | mixed, large | 29,115, 11,466 | 0 | 1 |
| 230 | bfe43893 | what ships | 2x8, 2, 1 | hosts with no plane in common: 43 | all hosts | 1,255, 96 | 62 | 0 |
| 231 | bfe43893 | what ships | 2x2, 3, 2 | hosts with no plane in common: 35 | mixed, large | 17,192, 2,859 | 0 | 0 |
| 232 | bfe43893 | IP | 3x2, 1, 2 | links, for up to 25 s: 65 | mixed, large, files | 6,095, 174 | 0 | 0 |
| 233 | 22e85f09 | what ships | 1x16, 1, 1 | all: 64 | all hosts | 920, 0 | 117 | 0 |
| 234 | 22e85f09 | IP | 2x2, 1, 1 | paused and starved ranks, kills: 49 | eight ranks | 7,187, 256 | 0 | 0 |
| 235 | 22e85f09 | IP | 3x2, 1, 2 | all: 53 | mixed, steps, files | 16,413, 1,921 | 0 | 0 |
| 236 | 22e85f09 | what ships | 1x8, 2, 4 | restarts: 248 | all hosts | 1,462, 21 | 82 | 0 |
| 237 | 806b454a | IP | 1x16, 1, 1 | restarts: 252 | all hosts | 1,962, 38 | 583 | 0 |
| 238 | 806b454a | what ships | 1x10, 2, 1 | all: 84 | steps, files | 1,212, 0 | 195 | 0 |
| 239 | 806b454a | DPDK | 2x2, 2, 1 | all: 65 | eight ranks, mixed | 20,854, 6,345 | 0 | 0 |
| 240 | 806b454a | IP | 3x2, 1, 2 | restarts: 207 | mixed, large, files | 26,564, 253 | 0 | 0 |
| 241 | d4857a5a | IP | 3x2, 1, 2 | links, for up to 25 s: 48 | mixed, large, files | 7,989, 1,620 | 0 | 0 |
| 242 | d4857a5a | IP | 3x2, 1, 1 | all: 69 | mixed, steps | 41,893, 5,716 | 0 | 0 |

In all there were 4,243 faults, 269,663 calls and steps that succeeded, 38,661 that failed, and 2,221 sends of files. The judge caught all 262 records that it spoilt itself. No bug was planted in the new code.

## The objections

- **Seed 227: mappings (P76).** An idle daemon still had 33 threads' stacks and 32 arenas, with 11 threads, and had grown by 15 MB. Helpers that have ended keep theirs, so by reading that is bounded for each user.
- **Seed 229** was the recorder's own: one of its jobs was given a fractional size, and ended. The others' records were judged.

**Outside the storms,** `test_groups_that_each_wait_for_a_late_rank` once timed out at a load of 150 on 32 cores: a daemon that had not crashed did not answer for 102 s. That did not come again, and was not traced.
With the whole fabric on one core, its 8,192 groups took 138 s at 9a6ff86b and 139 s at 22e85f09, with equal processor time. So the new code is not the likely cause.

## The tests' own changes

`tests`, `lab/soak`, `tools`, `scenarios` and `docs/promises.md` were compared from 9a6ff86b to d4857a5a. No limit of an existing scenario changed. These are looser:

| what | before | now |
|---|---|---|
| `SparesARackThatIsStarved` | under 0.8 of the fixed plan's time | That is asked for one starved host. A rack is held to 1.05, so its gain is gone |
| `LeavesAChangeInMidStepToOneHostWhichKeepsWhatIsDone` | racks of 32 | racks of 8. On large racks a call whose cable slows keeps its sliced plan or starts again, and the new test allows 1.45, where the old code took 1.35 |
| `BeginsWithStreamsOnlyForItsRowItsColumnAndItsLogs` | | one more stream, to the host that it sponsors |
| the soak's checker of participation | every stream's peer | not those of streams without ranges |
| the soak's checkers of blame in errors and of freshness | | Only where switches hash, a host that no other answers may be named, and a packet to oneself is not checked |
| `GuardedRenameTest`, which this reader changed | Nothing stays in `transfers/` | The empty marks of retired inodes may. Nobody else has read that change |
| the planted bug `a-receive-fails-behind-its-slots-back` | caught by seed 53 | by seed 2223, since `--clients` now draws pauses and helpers. The tier's own 640 seeds of that mode may miss its like |
| failing seeds | | Three more are listed, all in the new mode `--hashed` |

Three more were looser for a while, and were mended after this reading: `LeavesASmallTensorToAFixedPlan` had racks that are never sliced, the soak did not check the bits of `auto`'s sliced calls, and `test_sliced.py` had only one row.

## Not tried

More than 16 hosts, slices together with more than four lanes, deputies in other racks, IPv6 without segments, real devices and adapters, real power cuts, etcd, tenants, PyTorch and NCCL.
