# Across machines: what limits it, and what only real ones showed

> **The two drivers.** The whole topology on 96 VMs: no cost grows with the fabric, and the VMs' own network gives way first.

The question was whether anything central limits the fabric. The figures are
[at the end](#the-first-designs-figures). All are of the first design, whose switches stamped delays, on VMs of 4 cores.

## Growing it so that a change would mean something

Shrinking the scenario to 8 leaves and 4 spines would have oversubscribed each leaf eight times, and measured another workload.
We kept 32 hosts and 32 spines for every leaf, and added leaves. Each machine then carries the same bytes at every size, so any
growth in slowdown or CPU would be the system's own. There was none: 1.130, 1.120, 1.108 and 1.111 on 12, 24, 48 and 96 machines,
and 14 to 16 CPU-seconds a gigabyte throughout. We expected the first run on 96 to break something. It needed no change.

The cost is mostly for waking, not for bytes: 14 to 16 s/GB at 10 Mb/s, 9.1 at 20, and 7.0 to 7.2 at 30 and 40.

## Whose fault is the blame at 40 Mb/s?

The first run at 40 Mb/s held 1.25, but blamed 149 links and switches instead of 5. No socket had overflowed, and no machine used
more than 2.5 of its 4 cores. Either Weft convicts under load, or the network really failed. Our first guess was loss in the
tunnels, since 128 of the links were those of one spine, on the busiest spine machine. The interfaces' counters showed no such loss.

So the next runs had a witness that shares nothing with Weft: each leaf's machine sent 50 small UDP echoes a second to the
spines' machines in turn, 249,664 in a run.

| links | echoes lost | slowest echo | wrongly blamed | packets sent again |
|---|---|---|---|---|
| 30 Mb/s | 0 | 1.48 s, from leaf25's machine | 3, two of them at leaf25 | 0.2% |
| 40 Mb/s | 0 | 1.04 s, from leaf15's; no other leaf's passed 0.5 s | 11, all at leaf15 | 1.0% |
| 60 Mb/s | 1,580 | 0.96 s | 2,445 | 5.7% |

The guess was wrong up to 40 Mb/s: nothing was lost, but some pairs of machines held everything for a second. The blame fell where
the witness saw that, and those links were cleared again. A link that delivers nothing for ten times `stall_allowance` has failed,
by the fabric's own settings. A larger allowance in the cluster file should buy silence, at the price of finding real faults
later; we did not try it. At 60 Mb/s a spine's machine is offered 3.8 Gb/s each way and the network does lose packets. Every step
still ended with the right bytes.

The first run at 40 Mb/s had no witness, so its 144 are explained only by analogy.

## Overload, which a truer hop delay does not mend

`run-timing` on 7 machines keeps the 5 ms but not the 2 ms. `hop_delay` knows nothing of the half millisecond between machines, so
we tried other values than its 484 us, three runs each at `3c8feab`:

| `--hop-delay` | overload, ms | p99 | worst detection to last packet, ms | runs that blamed a healthy link |
|---|---|---|---|---|
| 400 us | 5.9, 6.3, 7.7 | 1.104 to 1.148 | 1.7 | 0 |
| 600 us | 6.8, 8.6, 9.9 | 1.088 to 1.249 | 1.9 | 1 |
| 900 us | 8.6, 12.6, 14.0 | 1.064 to 1.123 | 2.8 | 0 |
| 1,400 us | 5.0, 7.7, 10.4 | 1.087 to 1.437 | 2.3 | 1 |

It does not help, so `weft init` does not measure the network. The cause is open. The likely one is that the tunnel delivers in
bursts what left evenly.

## A bug that needed both halves

On the 1,500-byte network `weft init --scenario F` rightly lowered the payload, and `weft run F` then refused the fabric for not
matching F. Each half had a test, and no test had both. A run now takes the fabric's smaller payload, says so, and echoes it in
its result.

## One wrong blame that we cannot explain

In one run at MTU 1,500, two cables of spine1 were blamed, one of them before its own fault began. Its machines had started in
random order, so we suspected verdicts left over from the start. 24 such starts on one machine blamed nothing. A stall like
those above would fit, but that run had no witness.

## An audit without a coordinator

A coordinator would have been one more thing to keep alive while machines lose power. Instead a group's identity is the number of
the present five seconds, so clients that crash or freeze meet again at the next. Files are named by their seed, and a source is
removed only once confirmed, so a new client resumes whatever it finds. A second delivery shows as a new inode under an old name.
A fault on a machine without hosts excuses no failure at all. The checker is itself tested with forged records.

## A network that could not carry the test

Over plain switches, `run-timing` on 7 VMs took 1.3 to 2.3, and `95b87cc` was slower than `8f8b5cc` in three pairs of three. We took that for a regression. Before looking for it, we
loaded 7 VMs of 4 cores with plain UDP echoes, from each leaf's machine to the spines' (`bench/bare_network.py`).

| Mb/s from each leaf | datagrams lost | 99th percentile of the round trip, ms |
|---|---|---|
| 1 | none | 14 |
| 600 | 0 to 0.2% | 12 to 77 |
| 1,200 | 0.7 to 10% | 50 to 113 |
| 1,800, as in the scenario | 4.9 to 14.5% | 95 to 147 |

The longest echo took 248 ms, and the hypervisor was withholding the VMs' cores for much of the time. No transport can show 2 ms there. A run now reports that stolen time, and warns of it.
The two versions then took turns on the same VMs, with slower links:

| hosts' links | worst step, the newer code | worst step, `8f8b5cc` |
|---|---|---|
| 600 Mb/s | 2.12, with an overload of 6.8 ms | 2.72, with 3.2 ms |
| 400 Mb/s | 1.29 | 1.39 |
| 200 Mb/s | 1.32, 1.20 | 1.14, 1.17 |

At 400 Mb/s, later runs of both versions did not end in the time that we had given them. Each version won two pairs. Counting the first three, the newer code lost five of seven, which chance alone does
about one time in four. The comparison needs a quieter network.

## One core for a spine

To spend fewer core-hours than 225 VMs take, we ran the 2,048 hosts at `6caaacc` on 64 VMs of two cores, each with a leaf and its hosts, and 32 of one core for the spines.
The steps took 41.7, 43.3 and 45.7 s, or 3.1 to 3.4 times the ideal, and we stopped the run. We should have expected it: [the figures below](#the-whole-topology) say that a spine's machine is busy for
1.05 cores at this rate, most of it in the tunnel. But we did not measure the machines' load in that run, nor run older code on them, so this is a likely cause and not a proven one.

## The first design's figures

Measured on up to 96 VMs of 4 cores and 16 GB, with authentication on and every byte checked; none was wrong in any run. The
VMs' network is a tunnel that runs on their own cores, with round trips of about 1 ms and an MTU of 60,000. Their processors
differ by up to a factor of 2. Every result, with each machine's CPU time and clock offset, is in
[docs/data/machines](../docs/data/machines); `bench/many_machines.py FILE...` prints these tables from them.

### The whole topology

**2,048 hosts on 96 machines, with four faults: p99 slowdown 1.111, 1.115 and 1.115** (limit 1.3, aim 1.2), and exactly the
faulty links blamed. Each leaf shares a machine with its 32 hosts and their ranks. The smaller fabrics keep all 32 spines, on a
third of the machines, and have fewer leaves. Faster links carry a larger tensor, so that the faults fall in the same steps.

| machines | hosts | links | p99 | cores, leaf machine | cores, spine machine | detection to last packet, ms | clock error, ms | wrongly blamed |
|---|---|---|---|---|---|---|---|---|
| 12 | 256 | 10 Mb/s | 1.130 | 0.48 (0.73) | 0.14 (0.17) | 5.0 | 0.6 | 0 |
| 24 | 512 | 10 Mb/s | 1.120 | 0.41 (0.65) | 0.13 (0.18) | 5.4 | 0.8 | 0 |
| 48 | 1,024 | 10 Mb/s | 1.108 | 0.41 (0.73) | 0.12 (0.19) | 3.9 | 0.7 | 0 |
| **96** | **2,048** | **10 Mb/s** | **1.111** | 0.46 (0.86) | 0.12 (0.19) | 4.5 | 1.1 | 0 |
| | | | **1.115** | 0.42 (0.76) | 0.12 (0.16) | 6.2 | 0.8 | 0 |
| | | | **1.115** † | 0.40 (0.74) | 0.11 (0.18) | 9.6 | 0.8 | 0 |
| 96 | 2,048 | 20 Mb/s | 1.110 | 0.54 (0.98) | 0.14 (0.24) | 9.0 | 1.4 | 0 |
| 96 | 2,048 | 30 Mb/s | 1.148 † | 0.64 (1.12) | 0.19 (0.33) | 4.2 | 0.7 | 3 |
| 96 | 2,048 | 40 Mb/s | 1.250 | 0.80 (1.26) | 0.22 (0.49) | 7.5 | 0.8 | 144 |
| | | | 1.249 † | 0.78 (1.32) | 0.22 (0.49) | 12.5 | 0.7 | 11 |
| 96 | 2,048 | 60 Mb/s | 2.267 † | 1.02 (1.54) | 0.31 (0.58) | 23.7 | 0.7 | 2,445 |

Each row is one run, at `721064a` or, with †, at `3c8feab`. Cores are those used by Weft's nodes and ranks on the median machine
(and the busiest). The tunnel's work comes on top: at 10 Mb/s the median machine of either kind was busy for about 1.05 cores in
all. The time to the last packet is the worst of the four faults, and can be off by twice the clock error.

- **Neither slowdown nor any machine's CPU grows with the fabric,** from 256 hosts to 2,048.
- **1.3 holds up to 40 Mb/s,** which is 82 Gb/s from all hosts together. **Blame is exact only up to 20 Mb/s.** Beyond that the
  VMs held plain UDP echoes for up to 1.5 s, against a `stall_allowance` of 0.1 s, and at 60 Mb/s lost 0.6% of them.
  The evidence is above.
- **The 5 ms are not held here.** One packet takes 3.4 ms at 10 Mb/s, and a busy node wakes every 3 or 4 ms. Silent faults took
  2.1 to 5.0 s to find at that rate.

### The 5 ms, and an ordinary network

`scenarios/run-timing.toml` has 9 hosts, 3 leaves and 4 spines. The controller dies; then a link goes down, one is blackholed
and one loses 2%. Each switch has a machine, except in the last row, where two spines share one.

| network | links | runs | p99 | detection to last packet, worst | clock error |
|---|---|---|---|---|---|
| MTU 60,000 | 600 Mb/s | 6 | 1.082 to 1.148 | **1.7 ms** | 0.7 ms |
| MTU 1,500 | 100 Mb/s | 3 | 1.170 to 1.181 | 1.4 ms | 0.6 ms |
| MTU 1,500, `--no-offload` | 100 Mb/s | 3 | 1.166 to 1.215 | 1.0 ms | 0.4 ms |

So the 5 ms hold with both clocks' errors added: 3.1 ms. Two things did not hold:

- **Overload lasted 5.9 to 8.6 ms** at 600 Mb/s, against the 2 ms promised (three runs at `721064a`, and three at `3c8feab`
  with `--hop-delay 400us`). The [later work on overload](overload-on-real-processes.md) has not been measured across machines.
- One run of these twelve, at MTU 1,500, blamed a healthy cable. We did not find out why.

At MTU 1,500 `weft init` found the payload of 1,368 bytes by itself, and the best step was 1.11. In those runs,
and in the first on 96 machines, the machines started in random order. All ran from the bundle, on machines that lacked three
of its libraries, and a running switch had mapped no library from outside it.

### Real crashes

[The audit](../tests/audit/README.md#on-several-machines) ran for six minutes on 6 VMs at MTU 1,500 (`55dc018`), with every host sending files
and all-reduces. It met four power cuts that dropped unsynced writes, two one-way partitions, two pauses, and two machines
replaced by empty ones, the controller's among them. [Every promise was kept](../docs/data/machines/audit.txt): 746 files
arrived whole and once, 1,994 sums were right, the 11 files that a power cut found half sent resumed, no call hung, and none
failed for a fault on a spine's or the controller's machine. Only links of the broken machine were blamed, though
a one-way partition is blamed on both directions.
Repeated at `ee75f28`, with three power cuts, two one-way partitions, a pause and a replaced machine, it [kept every promise again](../docs/data/machines/audit-repeated.txt).
