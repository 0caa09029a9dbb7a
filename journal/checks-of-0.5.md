# The last checks of 0.5

> **Proof.** On the final code, 274 reproducers, 16 upgrades and 30 storms showed no wrong answer, loss or hang. The library of 0.4.1 had been let in by mistake, and CI now skips six soak runs that used to pass.

The checker wrote none of the product but the one line below. The last run was of 6ddc4e95, whose `src/` is that of 4276d421. It took 12 minutes on 20 cores, beside simulations at idle priority.

## Reproducers

These are the scripts of all earlier releases' bugs, which are kept outside this repository. None was changed. They ran up to eight at a time on four cores, for 4,300 core-seconds in all, and seven that judge times ran alone. 268 passed. Two that can pass falsely on a starved machine passed alone too.

| reproducer | why it did not pass |
|---|---|
| `known_soak_seeds`, `lossy_links_go_unfound`, `slow_link_hides_a_lossy_one` | Each is a known issue, and fired in 0.4.1 too. The four seeds that fail are timeouts. |
| `call_takes_anothers_timeout` | Its four checks hold. As [in 0.4.1](checks-of-0.4.1.md#reproducers), a failed send that it leaves unseen turns its exit status into 1. |
| `first_and_rare_calls_are_slow` | 256 MiB took 899 ms after a pause, against 230 to 240 in a loop and Gloo's 419. So that bug is only [half mended](one-copy.md), and it is now [listed](../tests/open_bugs/rare_large_calls_are_slow.py). Memory from `weft_alloc` did not avoid it. |
| `failed_sends_stall_the_daemon` | Beside other scripts a bystander's call took 1.0 s, where 0.75 are allowed. Alone on four cores it took 0.45. |

At 0182ec2c they ran twelve at a time on four cores, and 258 passed. Of the others, five are the first five above, and one is the batch of messages that [has since been mended](dormant-receives.md).
Eight passed there with more room, or once their temporary folder was left alone. `idle_fabric_never_settles` and `replayed_survey` could not set themselves up, and passed in the last run.

## What earlier releases stored

Each release was built, and its own daemons and controllers filled a fabric of four hosts: 18 confirmed sends, of which two were consumed and one replaced, a cancellation, two half-sent files of 40 MiB, and two drains.
From 0.2 on it also had a second cabling and a rotated key, and from 0.4 on two planes. All of that was whole under 0.5, and the half-sent files went on by themselves.

| release | store | how it ended |
|---|---|---|
| 0.4.1 (44f8f1da) | disk, and etcd | each of: stopped; killed; restored from a live `tar`, and etcd from a copy; upgraded for a while on half of its hosts |
| 0.4.0 (01ac75d3), 0.3.3 (13b49423), 0.2 (9d21989), 0.1 (8f8b5cc) | disk, and etcd | killed, with the first; stopped, with the second |

With etcd, and after a stop, the hosts' path sets were removed, so that only the controller's store had the drains. 0.1 and 0.2 needed `weft adopt`, as did 0.3 without its path sets.

**One fault was found.** The libraries and daemons of 0.4.1 and 0.5 both said version 7 of their protocol, although a slot and a record of votes had changed, and posted receives were about to change a slot again.
Each admitted the other, and a job of both ended in a mismatch that named no remedy. No wrong result was seen. Since b4d2c171 the version is 8, and either way round the error names both versions.
A host of 0.4.1 beside one of 0.5 gets an error for every call and file, and `weft status` names the protocols.

## Storms

The recorder and its judge are those of [an earlier check](checking-lanes-and-frames.md), and are not in this repository. They gained batches of up to 600 messages, [posted receives](dormant-receives.md), receives that are one byte short, hundreds of small sums in flight,
infinities and NaNs, repeated all-to-alls of up to four packets a pair, queued sliced sums, tenants, PyTorch, and IP on a loopback whose filters drop ports. Each storm ran for 35 to 45 s on four cores, so traffic was at the peak that those allowed.

| seed | fabric | racks x hosts, planes, lanes | faults: style and count | clients | calls and steps that succeeded, and that failed |
|---|---|---|---|---|---|
| 500 | IP | 2x17, 1, 1 | restarts: 147 | repeated all-to-alls | 19,244, 34 |
| 501 | what ships | 2x16, 1, 1 | starvation, pauses, kills: 48 | queued large sums | 1,728, 704 |
| 502 | what ships | 2x17, 1, 1 | restarts: 205 | repeated all-to-alls | 13,770, 34 |
| 503 | IP | 2x16, 1, 1 | restarts: 125 | queued large sums | 1,696, 124 |
| 504 | what ships | 3x4, 1, 2 | all: 48 | repeated all-to-alls | 19,579, 132 |
| 505 | IP | 2x16, 1, 1 | starvation, pauses, kills: 50 | large sums of all hosts | 1,024, 224 |
| 506 | what ships | 2x2, 2, 2 | all: 60 | batches, many tags | 186,002, 15,084 |
| 507 | what ships | 2x2, 1, 2 | restarts: 189 | PyTorch, batches | 51,738, 1,947 |
| 508 | what ships, `cheap_packets` | 3x4, 1, 1 | all: 37 | small sums | 63,712, 6,856 |
| 509 | IP | 2x2, 1, 2 | restarts: 60 | batches, mixed, files, as tenants | 49,144, 7,582 |
| 510 | what ships | 2x16, 1, 1 | restarts: 179 | large sums of all hosts | 1,248, 157 |
| 511 | what ships | 2x2, 2, 2 | all: 55 | large calls, files | 283, 109 |
| 512 | what ships | 2x2, 2, 2 | restarts: 177 | gathers and scatters | 2,221, 678 |
| 513 | IP | 3x2, 1, 2 | all: 40 | PyTorch | 12,024, 0 |
| 514 | switch processes | 2x16, 1, 1 | all: 45 | large sums of all hosts | 448, 64 |
| 515 | what ships | 3x2, 2, 3 | partitions and reboots: 102 | steps, batches, small sums | 40,122, 13,281 |
| 516 | DPDK | 2x2, 2, 2 | all: 42 | batches, small sums, mixed, files | 79,400, 3,045 |
| 517 | what ships, `cheap_packets` | 5x3, 1, 1 | restarts: 176 | small sums | 37,058, 2,308 |
| 518 | switch processes | 3x2, 1, 1 | all: 35 | batches, small sums, mixed, files, as tenants | 49,261, 4,248 |
| 519 | what ships, `cheap_packets` | 2x8, 2, 1 | ports and planes: 49 | small sums, loops | 47,591, 3,559 |
| 520 | what ships | 2x2, 2, 4 | restarts: 185 | batches, short receives, mixed | 103,752, 7,500 |
| 521 | IP | 5x3, 1, 1 | restarts: 117 | small sums | 87,393, 2,692 |
| 522 | what ships | 2x2, 2, 2 | all, of up to 4 s: 32 | mixed, steps, files | 49,590, 2,298 |
| 523 | what ships | 2x2, 2, 2 | links, for up to 25 s: 48 | batches, small sums, mixed, files | 56,809, 1,183 |
| 524 | IP | 2x16, 1, 1 | all: 59 | large sums of all hosts, small sums | 13,083, 6,209 |
| 525 | what ships | 2x2, 1, 2 | starvation, pauses, kills: 52 | PyTorch, large calls | 4,940, 10 |
| 526 | IP | 3x2, 1, 2 | all, of up to 4 s: 36 | batches, steps, files | 66,260, 4,501 |
| 527 | switch processes | 2x3, 1, 1 | all: 35 | batches, many tags, loops | 193,295, 9,149 |
| 528 | IP | 12x1, 1, 1 | all: 52 | small sums, large sums of all hosts | 38,904, 1,664 |
| 529 | IP | 3x2, 1, 2 | all: 59 | mixed, steps, files | 53,740, 5,249 |

The judge objected to nothing. Calls are counted on each rank. They failed only under timeouts of 2 s or less, by aborts, deaths and mismatches that were made on purpose, or in jobs that lose hosts.
In all there were 2,544 faults, 260,739 posted receives, 27,292 results of PyTorch, 2,884 sends of files and 908 logged handovers.

The judge then spoilt 260 of its records, and caught 259. For seed 500 it had looked for a message in a record of all-to-alls alone, which was its own mistake. No bug was planted in the product.

Two probes were aimed at the last changes, and both held:

- **Messages that follow their open.** In 576 groups that had carried messages, a rank was replaced under the same id, a daemon restarted, or a receive failed. Each of 3,713 sends that succeeded had been received exactly once.
- **[The order of calls](calls-in-their-order.md).** Calls with a timeout of 1 s waited behind one of 4 to 7 s, in which some ranks had little or no part. None timed out.

Another 31 storms ran while the changes landed, with 2,106 faults. Two drew objections, and both were the recorder's own: it asked for an algorithm that is gone, and it took a controller that was still starting for an idle one. It now compares only the first and the last size.

## The tests' own changes

Every change to an existing test, checker or limit from 22e85f09 to f104fa7e was read. No limit of an existing scenario changed. These are looser:

| what | before | now |
|---|---|---|
| CI's soak seeds 1597 and 1365 | passed | Five runs of them fail since short all-reduces go by exchanges, by wrong blame or a needless timeout. They are listed, and so skipped. **That regression was not traced or mended.** |
| CI's plain soak seed 25342 | passed at 0182ec2c | Its timeout blames a sound peer. It too is listed and skipped, and was not traced |
| other listed seeds | | five more entries |
| `Culprit.IsThisHostIfItsChokedCableHasDied` | | It failed once acknowledgements were spared. That change was narrowed to groups of eight, and the test is as it was. The wrong blame that it had met is older, and is only listed, as seed 820137008 |
| `WastesUnderOnePercentIfEventsComeLate` | late is 200 us | 600 us, since a daemon now polls for 300 |
| `Tickets.HoldDataForARankThatIsLate` | `auto` | recursive doubling, which `auto` no longer takes there |
| two planted bugs of `--clients` | caught by seeds 67 and 32 | by 1064 and 963, so the tier's own seeds may miss their like |
| `second_receive_behind_one_that_is_put_off` | from a named rank | That case now passes. The one that is expected to fail receives from any rank |

`IsNearlyAsQuickAsTheBestAlgorithmAtEverySize` had gone from 512 to 511 KiB without need, and has 512 again. `test_hostile_clients.py` allows an IP fabric's source ports besides its 50 descriptors, and is otherwise as strict.
The new `TakesNoHostForSlowWhileAnEarlierCallHasItsLink` times the last data packet, and does not ask whether its calls end. Seeds 501 and 503 do.

## Fresh seeds, and the hard scenarios

50,000 fresh seeds ran at 6ddc4e95: 38,000 plain ones from 926000000, and 12,000 in the nine modes that the last changes bear on. None hung, and eight failed. Seven of those fail at 0182ec2c too.
**One gave a sum that is less accurate than promised.** In seed 917000387 of `--inexact`, `circulant` over hosts of two, one and one ranks erred by 1.4 units in the last place. 0.4.1 does the same, and it is not mended.
A host adds its own ranks first, which seems to give two terms three roundings, where a balanced tree of four has two. The other seven broke promises about blame, healing, reaction or timeouts, and are listed.

**No fresh worlds were run.** Of CI's own 256, 255 kept every limit, and one took 1.302.

The hard scenarios ran at 4276d421 on one fresh seed. Bold figures miss their limits.

| | slowdown | limit | | slowdown | limit |
|---|---|---|---|---|---|
| leaf-dies | 1.24 | 1.28 | tiny-tensors | 118 | 135 |
| port-dies | 1.14 | 1.22 | small-tensors | 1.48 | 1.65 |
| many-peers | 1.092 | 1.095 | small-all-to-all | 1.38 | 1.45 |
| late-host | **1.69** | 1.65 | hot-experts: training; experts | 1.24; 2.21 | 1.3; 3.0 |
| paused-host | **1.44** | 1.3 | shallow-buffers | **1.35** | 1.27 |
| skewed-hosts | **1.12** | 1.1 | faint-loss | **1.19** | 1.13 |
| full-uplinks | **1.225** | 1.22 | eight-lanes | 1.04 | 1.08 |
| checkpoint: training; itself | 1.23; **2.26** | 1.3; 2.2 | bursts-return | 1.09 | 1.3 |

## Not tried

More than 34 hosts, the bounds on time, real power cuts, real devices and adapters, and switches that hash. NCCL and etcd met only their reproducers and the upgrades, and no storm. Tenants sent no files, and no tenant's state of an earlier release was opened.
`weft hosts add` and `remove` were not tried. Exchanges ran on sockets with `cheap_packets` set by hand, and not on DPDK.
