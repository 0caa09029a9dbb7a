# Cores for lanes

> **The two drivers.** Why four lanes sat half idle: the scheduler stacked them on a few cores. What still limits them.

**The problem.** Four [lanes](lanes.md) were hardly faster than two, and each lane's thread ran for only about half of a step.

## What a lane waited for

For each operation we recorded every lane's CPU time, its time in the scheduler's queue (`/proc/thread-self/schedstat`), and at the end of each turn
why it could not send. Two hosts summed 25 MiB with four lanes through unshaped kernel switches, on an idle VM of 32 cores. The figures are means over
lanes and steps, in ms, and span three runs.

| | the scheduler chooses | each thread bound to its own core |
|---|---|---|
| **the median step** | **29 to 31** | **15 to 16** |
| one lane's slice, from start to end | 25 to 26 | 13 to 14 |
| running | 12 to 13 | 11 to 12 |
| **ready to run, but its core was taken** | **8.6 to 9.0** | **0** |
| waiting for a peer's data or its receiver's permission | 3.2 to 3.4 | 0.6 to 0.8 |
| waiting for its last acknowledgement or for the other lanes | 2.4 to 2.5 | 0.9 to 1.6 |
| held by a window or a pause | under 0.2 | 0 |

The last three rows include the time to get a core again. So the scheduler was running lanes on each other's cores, while at least 24 of the 32 were idle. Linux prefers to
run a thread near the one that woke it, and on kernel switches a lane's packets wake its peer from the sender's own core. The VM's kernel was also
booted with an option to pack work onto few processors (`sched_vcpu_pack`), so **other kernels may gain less; we had none to try.**

Two effects made it worse. A lane that waited for a core seemed to have time to spare, so its [runs](cheap-packets.md) shrank to 8 to 10 packets, and to 6 among eight hosts. And the first lane
waited for the locks of lanes that were not running.

## Options

| option | step, ms | verdict |
|---|---|---|
| poll, and never sleep during an operation | 31 | The lanes stay stacked, and use a third more CPU. |
| hold runs at 15 packets | 27 to 29 | It treats a symptom. |
| bind each lane to one core | 15 to 16 | The operator would have to name the cores, and a lane could not escape a busy application. |
| **deal the daemon's cores to its lanes** | **15 to 16** | Chosen. It is as quick, needs no setting, and leaves the scheduler a choice. |

Gloo was tried with each host's ranks confined in the same way. It took 19 and 23 ms, against 22 and 23 without, so the comparison leaves it free.
A daemon with one lane gained nothing that we could measure, and is not confined.

The pause between two operations also halved the runs at the start of each. They now shrink only after two quiet periods in a row, which raised their mean length from 11 to 14 packets.

## Path checks on 32 spines

With 32 spines and not 8, the first lane took the others' locks five to nine times as often, and some steps took twice the median. A peer that is late a few times in a row causes a path check, whose
answer comes once by every path. Each copy was passed to every side lane, and waited for that lane's turn to end: 96 waits for one answer. Now a repeated answer is not passed on.
With 256 MiB and four lanes, the median step had been 133 to 174 ms and the worst 231 to 248. They are now 117 to 125 and 126 to 133. Those were two different VMs.

## What it gained

The commits before and after all this took turns on one VM for each number of hosts. Each figure is the median step of one run, in ms.

| hosts | size | lanes | before | after |
|---|---|---|---|---|
| 2 | 25 MiB | 2 | 26, 26, 27 | 24, 21, 21 |
| 2 | 25 MiB | 4 | 26, 25, 28 | 14, 14, 14 |
| 2 | 256 MiB | 2 | 243, 188, 226 | 208, 171, 161 |
| 2 | 256 MiB | 4 | 216, 205, 157 | 115, 110, 112 |
| 8 | 25 MiB | 4 | 69, 77, 75 | 37, 44, 42 |
| 8 | 256 MiB | 4 | 603, 558, 623 | 402, 480, 429 |

In the last row, CPU was 2.9 to 3.2 s/GB and has risen to between 3.3 and 3.7. All 32 of the VM's processors now work at once, and the likely reason is that each is then slower.

## What is left

With 256 MiB, lanes now run for nine tenths of their slices, so only cheaper packets can help much.

- **Each lane costs more than an instance of Gloo.** It tags every packet and checks every tag, which by [the cost of a tag](cheap-packets.md) is about 1.5 of the 5 us that it takes to send one packet and receive
  one, on a processor without AVX-512. Gloo authenticates nothing. Debian 12's libraries have no code for such a processor's 256-bit carry-less multiplication, and we chose not to write our own.
- **The slowest lane sets the time.** Slices are equal and fixed, but the VM's processors are not: the dearest slice of a step took 15 to 33% more CPU time than the mean. To move
  work between lanes would change which stream holds which byte, on which resuming depends.

These were tried with 256 MiB, three runs each, and left out:

| tried | one lane, ms | four lanes, ms |
|---|---|---|
| nothing | 507, 347, 339 | 123, 125, 118 |
| read 2 messages at a time and not 32, to stay in the cache | 425, 268, 343 | 128, 135, 130 |
| the same, with turns of half the length | 420, 364, 351 | 126, 141, 123 |
| poll during an operation | | 128, 135, 129 |
| a fixed window of 400 packets | | 122, 137, 168 |

Shorter reads may help one lane, but they made the measured round trip up to three times as long, and did nothing for 25 MiB.
