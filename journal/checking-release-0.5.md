# Checking 0.5 from outside, at peak traffic

> **Proof.** Real clients were recorded while nodes were killed, paused, starved and cut off: the C API gave no wrong answer, and PyTorch has one hole.

The reader wrote none of the changes. [The tests' own changes](the-second-reading-of-0.5.md) were read apart.

## What the changes could break

| change | promises at risk | how they were judged |
|---|---|---|
| the split transport, and lanes that obey late | right bytes (P1, P14, P101 to P103), intact inputs (P16, P105), no touch after release (P17), no hang or crash (P26, P75) | each rank's memory against a model, and again some time after release |
| lateness and the budgets of probes | faults cost only time (P4, P24, P25), timeouts end and name somebody (P26, P31), starvation blames no link (P56) | no job with a timeout of 40 s may fail without cause; verdicts were counted in a storm of starvation alone |
| spoilt outputs | no call reads a failed output (P1), and no sound call is refused (P103) | ranks read a sum about which they had not asked, after polling or steps, while one of them was killed |
| votes | one successor, one outcome (P110, P111, P115, P246, P249) | all ranks' records of each step and admission |
| drains | no last path is taken (P60, P307), and drains outlast restarts (P63, P65, P202) | orders during the storms, and drains beside a stuck link |
| protocol 5, and the accounts | files (P41 to P49, P203), rotations (P67), no growth (P76) | every send's story, with `weft explain` asked every few seconds |

## What was run

Each fabric had four hosts, and ran with its clients on three cores of a busy machine. So traffic was at the peak that those cores allowed, and no bound on time was measured.
The storms' recorder is not in this repository. It draws chains of calls of every kind on up to 65 MiB, inexact sums, steps, admissions and files.

| seed | commit | fabric | planes, lanes | faults: style and count | seconds | calls that succeeded, and that failed | steps | objections |
|---|---|---|---|---|---|---|---|---|
| 11 | c7f1ea90, with the mend of overload | what ships | 2, 3 | all, with starvation: 81 | 45 | 1,880, 197 | 1,614 | 0 |
| 12 | c7f1ea90, with the mend of overload | switch processes | 2, 2 | all, with starvation: 61 | 35 | 7,243, 139 | 371 | 0 |
| 13 | c7f1ea90, with the mend of overload | what ships | 3, 4 | restarts: 168 | 35 | 17,946, 4,763 | 0 | 0 |
| 14 | c7f1ea90, with the mend of overload | DPDK | 2, 2 | all, with starvation: 44 | 30 | 7,775, 627 | 995 | 0 |
| 21 | 94c07422 | what ships | 2, 3 | all, with starvation: 75 | 45 | 839, 147 | 915 | 0 |
| 22 | 94c07422 | switch processes | 2, 2 | all, with starvation: 80 | 40 | 5,369, 55 | 608 | 0 |
| 23 | 94c07422 | what ships | 2, 4 | partitions and reboots: 88 | 40 | 18,121, 6,474 | 3,169 | 0 |
| 24 | 94c07422 | switch processes | 2, 2 | starvation alone: 43 | 30 | 5,131, 19 | 0 | 0 |
| 25 | 94c07422 | what ships | 4, 8 | ports and planes: 35 | 40 | 6,533, 249 | 0 | 1 |
| 26 | 94c07422 | DPDK | 2, 2 | restarts: 91 | 30 | 1,719, 322 | 1,728 | 0 |
| 31 | f81ab730 | what ships | 2, 3 | all, with starvation: 61 | 40 | 665, 650 | 654 | 0 |

Calls and steps are counted on each rank. In all, 100 groups had eight ranks a host, 933 calls with outputs of 4 MB or more succeeded, 1410 files were sent, and 106 readers of a spoilt output were refused.
Calls failed only in groups with timeouts of 2 s or less, or by aborts, deaths and mismatches that were made on purpose. Starvation alone led to no verdict.

**The one objection** is to memory. With eight lanes and four planes, a daemon grew by 66 MB, where the judge allows 60 (P76, P231). On the same seed 0.4.1 grew by 60.4 MB, and drew the same objection.
In both it came in a few jumps during the load, and stayed afterwards. It was [the sockets' buffers](bugs/receive-buffers-fill-slowly.md). `weft explain` also exited with 2 once, in seed 31, and its text was not kept.

Two parts were added to `./dev promises`, and are no part of CI. At 94c07422 both held, and the second again at f81ab730:

| part | what it did |
|---|---|
| `peak_shipped` | 19 chains with eight ranks a host on 4 to 12 MiB, of whose calls 850 succeeded and 240 were aborted on purpose, beside repeated sums of 8 MiB |
| `spoilt_outputs_shipped` | 415 readers. All 80 whose writer had failed, failed too |

Drains were tried apart, at 94c07422, for 70 s: one link of one of two spines dropped only data, under 36 kills, pauses and starvations of hosts, racks and the controller.
None of 24 drains of the other spine was called safe. Both drains with no stuck link succeeded, and 2,456 sums beside them were right.

## Whether the check can fail

- **0.4.1 fails it.** In a storm, 47 readers succeeded there after their writer had failed, and the judge objected to each. `spoilt_outputs_shipped` fails there too.
- **A planted bug.** `MemoryStorage::write` was made to skip one slot in 3,000 for a host's eighth rank. A storm of 20 s caught it 8 times.
  The first `peak_shipped` **missed it**: it had only chains, and few of those end in 30 s. With repeated sums beside them it catches it.
- Each storm's judge also spoils its record in up to 24 ways, and caught every one that applied.

## A hole in PyTorch

An asynchronous all-gather fails in one process group, and the script does not wait for it. A second later another group sums its output, and succeeds with the bytes that were there before.
That happened whether the `Work` was kept, dropped, or asked for its future, and with `TORCH_FR_BUFFER_SIZE=0` too.

By reading, `Task::advance` takes the outcome with `weft_wait_measured` on a thread apart, and `weft_notify` marks the group's failure as known. Either tells the library that the application has the error.
Why it also happens with no flight recorder was not traced. A mend needs a notification that counts for nothing, and a failed request that is kept until the script is told.
0.4.1 had no rule between groups, so this is no regression, though it was not run there. It has since been [mended, in another way](spoilt-outputs.md#in-pytorch).

## Not tried

More than four hosts, the bounds on time (P3, P5, P6), resent bytes (P9), real power cuts, etcd, tenants, changes of cabling, stored states, and PyTorch or NCCL under faults.
Switches were starved only where they are processes. On what ships, starvation was a cycle of `SIGSTOP` and `SIGCONT`, since there is no launcher to take `weft fault starve`.
