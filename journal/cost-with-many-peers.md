# What a byte costs with many peers

> **Proof.** 2,048 real hosts went from 2.27 of the ideal to 1.43 and 1.54. What is left is the kernel's copies, on machines that their hypervisor starves.

[The last run](full-size-with-shipped-settings.md) left questions that need many machines. Is a starved rack held back by its leaf's one thread, or by the sum of its processes? What does the tunnel between machines cost?
Later ones were why such a rack drops packets, which 16 racks answered, and what breaks under harder traffic. `bench/many_peers.py` is the check on one machine.

## At full size

`scenarios/run-full-size.toml` ran twice, on two sets of 64 VMs of 8 cores and 32 of 2, after `weft init --cores 8 --port 7000 --mtu 60000`. Every byte was right, and exactly the five failed directions were blamed.

| seconds for a call of 128 MiB | median | over the ideal | the first | the second | the worst of the rest | cores withheld: median rack, worst |
|---|---|---|---|---|---|---|
| the ideal; the limit, which counts two levels' bytes | 8.59; 8.74 | 1; 1.02 | | | | |
| before | 19.5 | 2.27 | 28.5 | | 32.5 | 0.8, 2.9 |
| **run A** | 13.2 | **1.54**; worst 1.80 | 15.5 | 12.4 | 15.0 | 0.5, 2.8 |
| **run B** | 12.3 | **1.43**; worst 4.32 | **37.1** | 17.1 | 14.2 | 0.4, 3.5 |
| Gloo just after run B, with no switches, tags or shaping (6 calls) | 6.8 | 0.79 | 6.7 | 7.5 | 7.1 | 0.1, 2.8 |

The goal is 1.2, and 1.6 at worst. Run B has the longer probation below, and run A does not. In B's first call one rack took 33 s over its operands, and hosts sent 600,000 path checks. That rack had lost 3.2 cores, which does not explain it, and it was not traced.
Six other first calls of nearly the same code took 14.5 to 21.4 s.

| run B, seconds, the median call | half of the hosts | 90% | the last |
|---|---|---|---|
| a row's operands have arrived | 8.1 | 8.5 | **11.9** |
| a column's operands | 10.0 | 10.7 | 11.9 |
| a column's results | 10.5 | 11.2 | 12.0 |
| a row's results, and the end | 12.2 | 12.2 | 12.3 |

Until 90% had finished, a port was sending for 72% of the time, waiting for inputs 10%, for a window 6%, and had nothing left for 9%. Its thread computed for 5%, waited for a core 4%, and lost 9% to the hypervisor.
**The last were last because their machine was starved, in 46 calls of 46.** For 100 packets of data, hosts sent 20 acknowledgements, 3.8 scouts, 2.0 probes, 1.9 references and 1.1 others: 22% are not data, against a limit of 20%. Switches dropped 0.7 to 0.9% of the data.

| the median rack's core-seconds from one call to the next | daemons | for each GB | the leaf | ranks | the tunnel and the rest |
|---|---|---|---|---|---|
| before, in calls 2 and 3 on a third set of VMs | 28.5 | 3.3 | 8.9 | 11.3 | 13.8 |
| run A | 17.0 | 1.9 | 5.1 | 1.4 | 5.3 |
| run B, partly on older processors | 21.0 | 2.4 | 7.2 | 3.7 | 6.1 |
| Gloo, after run B | 15.5, with its ranks | 1.8 | | | 5.3 |

## What stands in the way

**A starved VM gets 1.7 to 2.7 cores in all,** in freezes of under 80 ms, and each of its cores about a third of the time. So the leaf's one thread was the first limit, and the sum is the second.
At 500 Mb/s the calls take as long as at 250: 21.4, 16.7 and 12.9 s. A rack spends 28 to 36 core-seconds where Gloo spends 20, and needs about 22 for 1.2.

Each byte crosses the kernel twice, since the leaf is a process. It is copied out, its new page is zeroed, and it is copied in. On one rack a daemon's time went 36% to those calls, 13% to tags and checksums, and 10% to placing and summing.
That is 1.07 core-seconds a GB before any protocol, against a limit of 1.2. Summing operands in their frames would save one of the passes. [Lending pages to the kernel](a-leaf-that-keeps-up.md) saved none.

## What each change gains

[The testbed's gains](a-leaf-that-keeps-up.md) are most of it. In short runs on one set of VMs, the leaf's threads and cheaper ranks took 20 s to 18. The product's changes were not timed apart at full size, since runs there differ by more than any of them gains.

| the product's change | why | alone |
|---|---|---|
| Pass over senders whose windows are full | Each packet asked 8 to 17 senders in vain | A starved rack's daemons: 1.67 core-seconds a GB to 1.55, in one run each. No simulated result changes |
| Take a sender off the list once it has no more tail probes | After any loss it stayed there, and each packet asked ten | 10 tries for a packet to 1.06, on 16 racks. With several planes it must stay, since it may scout |
| Share a receiver's room by how much each host sends | A column's 63 hosts send 3% of the bytes, and took two thirds of the room. A row's hosts had 5 packets each, and now 17 | Simulated with a ring of 128: 73 acknowledgements for 100 of data to 42. At full size, with other changes, 31 to 20. It is also why switches now drop |
| A quarter as many references within a rack | They have no lengths of paths to teach | 4.3 for 100 of data to 1.9 |
| Ask the kernel less often why a thread is late again | The account woke its worker every 40 ms | Those readings were a tenth of a crowded daemon's profile |
| Read each 64 KiB of an output before writing it | A write maps one page, and a read 16 | Not told from the noise: first calls on 16 racks took 12.7 to 17.0 s with it, and 14.6 to 17.5 without |
| [Keep the workspace, and collapse no pages on slow links](one-copy.md) | Faults were 18% of the daemons in calls 1 to 3, and collapsing cost a rack 20 core-seconds | With the kernel told to refuse collapses, ranks went from 9.6 core-seconds a call to 1.9 |

### All of them, on a quiet machine

f8db37d1 and ee159dc8 took turns at `bench/many_peers.py`, with the rack on three cores and the crowd on four. Each cell has the three runs in order.

| | before | after |
|---|---|---|
| one rack: seconds for a call | 9.4, 8.6, 8.6 | 8.6, 8.6, 8.6 |
| its daemons' core-seconds for a GB | 1.54, 1.46, 1.63 | 1.45, 1.63, 1.45 |
| 256 hosts: seconds for a call | 8.4, 6.7, 7.3 | 6.0, 6.3, 6.1 |
| the first call | 18.6, 8.0, 8.1 | 7.7, 7.7, 7.0 |
| their daemons' core-seconds for a GB | 2.56, 1.84, 2.11 | 1.73, 1.86, 1.72 |
| their switches' | 1.63, 1.20, 1.29 | 1.06, 1.15, 1.04 |
| packets that are not data | 39, 30, 31% | 27, 28, 27% |

**A rack that keeps up gains nothing,** and the crowd about a sixth. Gloo took about 2 s for the crowd's job on such a VM before, and was not run again, so the goal of twice its time is still far off.
In the first run of the old code, 118 sound links were blamed.

## Tried and dropped

| | result |
|---|---|
| Sending overdue slots in bursts of up to 16 (87c26beb) | We expected most from this. A starved rack: 1.58 core-seconds a GB against 1.55 without. A packet's path through the transport is warm, and costs little beside its payload |
| Waiting until half of a window is free | 10 acknowledgements for 100 in place of 11.5, and no quicker |
| A tick of 20 ms | 21 s against 20. Sound rows took 11.9 s over their operands, against 6.4 |
| Waking by `timerfd` on a common grid | Cancelling timers is up to a quarter of a starved daemon, which waits there for a stolen core. The calls took 17 to 28 s, against 17 to 19 |
| Windows of at most 10 packets | A third of the drops, but the columns starve: 17.8 s against 13.6 |
| Twice the receiver's room and twice the scratch | 13.4 s either way, on 16 racks of which one lost 69% |
| Capping the measured round trip | One figure serves all peers, and it is the far ones': 180 ms, which makes a row's smallest windows overflow the leaf. Capped at 80, drops fell by 40% and the time not at all |

## Pushed until it broke

One run each, on run A's machines and code. Every result was right.

| | seconds | over the ideal | |
|---|---|---|---|
| buckets of 25 MiB | 2.7 to 4.3 | 1.89; worst 2.55 | the starved rack again |
| hosts late by up to 4 s | 14.3 to 15.2 | 1.69 | |
| `sliced` | 20.6, 10.2, 14.9 | 1.73 | Its second call was the quickest of all. Three sound links were named as lossy or slow |
| a rack's machine paused for 6 s | 18.5 | 2.15 | no blame |
| a spine's machine cut off for 18 s | **32.5** | 3.78 | Blame was exact. On run B's machines a spine's process that was paused as long cost 2 to 3 s, so the tunnel may be the cause. Not traced |
| 32 striped groups, 25 MiB | 23 to 27 | **14.4** | Every byte crosses the spines' machines, which cannot carry it. **738 sound links were blamed** |

**In run A the lossy link came back into use,** 185 s after its verdict. A run of 400 probes passes a loss of 2% once in 3,000 tries, and a leaf's 32 hosts make hundreds. They now need up to 700, which passes once in a million.

Verdicts took 5 to 36 s. Data left a failed link up to 36 ms after its verdict, where 5 are promised: a notice crosses up to seven processes, each of which wakes every 8 ms.
