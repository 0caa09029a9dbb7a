# Performance before 0.3

> **The two drivers.** The real runs of the first two releases.

What 0.1 and 0.2 did on real processes. Each section names the code that it measured. [The manual](../docs/performance.md) has today's figures.

**The conclusion below that Gloo is up to twice as fast core for core was wrong.** Nothing was pinned, so each Gloo used two cores where a lane used one, and the two were timed by different loops.
[A fair comparison](fewer-passes.md#a-fair-benchmark) replaced it.

## On one machine

Measured at `e3ef784` on three fresh, otherwise idle VMs of 32 cores (AMD EPYC, without AVX-512), with authentication on and every byte checked.
Each cell gives seeds 851, 852 and 853 in that order, and [data/scenarios.txt](../docs/data/scenarios.txt) has every run, with those of `794c509` and `8ea4dcc`.
On a machine that is busy with other work, bytes stay right but times mean nothing, and healthy links may be blamed.

### The scenarios

    build/weft run scenarios/run-healthy.toml --seed 811 --json result.json
    tools/judge.py --result result.json scenarios/run-healthy.toml

A *limit* is what a scenario must keep, and an *aim* is a stricter goal. **Bold figures miss an aim, and ✗ marks those that miss a limit.**
The slowdown is a step's time divided by the ideal. With so few steps, its 99th percentile is the worst step.

| scenario | what it runs | p99 slowdown (limit 1.3) | aim | median step |
|---|---|---|---|---|
| run-healthy | 64 hosts at 250 Mb/s | **1.153, 1.118, 1.106** | 1.08 | 1.07 to 1.09 |
| run-four-faults | the same, and four links fail | **1.145**, 1.091, **1.124** | 1.10 | 1.07 |
| run-half-down | the same, with half of one leaf's uplinks down | **1.168, 1.182, 1.203** | 1.08 | 1.06 |
| run-kernel-four-faults | 64 hosts on [Linux's own forwarding](../docs/srv6.md), and four links fail | **1.150, 1.365 ✗, 1.906 ✗** | 1.10 | 1.06 to 1.18 |
| run-timing | 9 hosts at 600 Mb/s; the controller dies and three links fail | 1.087, 1.088, 1.087 | 1.12 | 1.06 |
| run-eight-ranks | 16 hosts of eight ranks each, and a blackhole | 1.064, 1.065, 1.064 | 1.12 | 1.05 to 1.06 |
| run-crowd | 2,048 hosts at 4 Mb/s, and four links fail | **1.380 ✗, 1.270, 1.252** | 1.2 | 1.12 to 1.14 |
| run-slow-cable | 32 hosts, and [one's cable falls to half its rate](../docs/collectives.md#slow-hosts) | 1.644, 1.646, 1.639 (limit 2.3) | 1.25 at p75, which was 1.09 | 1.09 |
| run-restarts | hosts, a spine and the controller are killed | 1.559, 1.552, 1.534 (no limit) | | 1.28 to 1.33 |

- **Wherever a figure here misses its aim, the worst step is the first.** From `794c509` on, each group began with [a barrier that closes a way to a wrong sum](who-took-part.md#the-opening-barrier).
  It added about 0.07 to the first step of run-half-down and of run-crowd. [A roll call](bugs/w17-roll-call.md) has since replaced it, and has not been timed.
- **run-kernel-four-faults missed its limit in two runs of three.** In the two rounds of scenarios that held those runs, the VM's cores waited for its host's for 139 and 142 s in all, against 28 s in the first round.
  To tell that from a regression, we ran the same seeds on another VM, which waited under 9 s a round, in turn with `794c509`. `e3ef784` took 1.198, 1.176 and 1.162, and the older 1.145, 1.138 and 1.155.
  So the busy host is the likely cause of the misses, though we have not proved it, and `e3ef784` was slower in each pair, by 0.01 to 0.05.
- **run-crowd missed its limit the first time that it ran on the VM,** when it took 1,177 CPU-seconds, against 984 and 949 later. It did so on earlier fresh VMs too, with 1.308 at `794c509`,
  1.335 and 1.332 at `8ea4dcc`, and 1.305 at `dbbde14`. [The journal](the-crowd-over-plain-switches.md) suspects memory that the VM has never used.
- **run-timing missed its limit on overload in one run of three.** Only its links are fast enough to measure that. The longest overloads were 1.8, 1.8 and **3.6 ✗** ms, against a limit of 2, and the last was in the round
  in which the VM waited most. It also missed with 2.7 ms in [one run of six](../docs/data/findings/README.md#against-real-processes) at `794c509`, and with 2.26 ms in one of three at `8ea4dcc`. The peak load over 2 ms was **1.35 to 1.50**, against an aim of 1.05.
- Every step gave the right answer, and run-restarts sent no acknowledged byte again. Blame was exact wherever the judge checks it, which is
  everywhere but in run-crowd and run-restarts. Five directions fail in run-crowd, and it blamed five in each run.

The next table gives the time until the last data packet was sent onto a failed link, for the worst fault of each run.
A zero means that data had left the link before the hosts' verdict.

| ms | from the failure's onset | from the verdict |
|---|---|---|
| run-four-faults (aim: 250 from the onset) | **357, 290, 380** | 2.8, 3.5, 3.5 |
| run-half-down | 199, 219, 268 | 1.8, 1.3, 2.3 |
| run-kernel-four-faults | 363, 447, 475 | 4.0, 7.6, 8.1 |
| run-timing (limit: 5 from the verdict) | 90, 128, 99 | 0.19, 0.33, 0.31 |
| run-eight-ranks | 8.2, 8.8, 9.0 | 0, 0, 0 |
| run-crowd | 16,400, 15,600, 11,600 | 562, 380, 376 |
| run-restarts | 10, 21, 28 | 0, 0, 0 |

The crowd is far from 5 ms: one packet takes 8 ms on its links, and its nodes wake seldom so as to fit on 32 cores.
The two slow runs of run-kernel-four-faults passed 5 ms as well, and on the other VM it took 3.9, 2.8 and 2.0. The judge checks this time only in run-timing.

**At `74fcd49`,** which changes how a host's own cable is judged, the scenarios ran again on another VM of 32 cores, on seeds 861, 862 and 863. **Four of the 27 runs missed a limit.**
The VM's cores waited for its host's for 138, 104 and 12 s in the three rounds.

| scenario | p99 slowdown | other figures |
|---|---|---|
| run-healthy | **1.205, 1.180, 1.086** | |
| run-four-faults | **1.144, 1.113, 1.119** | **470, 378, 352** ms from the onset to the last packet |
| run-half-down | **1.177, 1.186, 1.202** | |
| run-kernel-four-faults | **1.807 ✗, 1.176, 1.164** | |
| run-timing | 1.086, 1.089, 1.085 | overloads of **2.26 ✗**, 1.80 and **2.26 ✗** ms; a peak load of **1.36 to 1.52** |
| run-eight-ranks | 1.065, 1.062, 1.061 | |
| run-crowd | **1.358 ✗, 1.286, 1.286** | |
| run-slow-cable | 1.639, 1.615, 1.617 | 1.09 at p75 |
| run-restarts | 1.545, 1.623, 1.599 | no acknowledged byte sent again |

Three of the misses fell in the first round, but run-timing's second came in the round with the least waiting, so a busy host does not explain them all.
We also started sim-full-size and sim-rough-full-size on these seeds, but allowed each run only 170 s, and none of the six finished.

### Against earlier versions

[The baseline](baseline.md) and the first design both had switches that stamped delays into packets, which none on sale does. Each took turns with
`e3ef784`, here called the present code, on one VM: the first design on seeds 851 to 853 above, and the baseline on a second VM.

| | | p99 slowdown | CPU-seconds | ms from onset to last packet |
|---|---|---|---|---|
| run-healthy | baseline, `6773153` | 1.067, 1.090, 1.068 | 166, 163, 158 | |
| | present, `e3ef784` | 1.226, 1.129, 1.144 | 92, 94, 85 | |
| | first design, `fcc8199` | 1.054, 1.059, 1.060 | 83, 81, 88 | |
| | present | 1.153, 1.118, 1.106 | 86, 83, 87 | |
| run-four-faults | baseline | 1.099, 1.102, 1.080 | 287, 281, 244 | 506, 530, 472 |
| | present | 1.117, 1.120, 1.141 | 148, 150, 143 | 374, 379, 424 |
| | first design | 1.068, 1.076, 1.074 | 141, 149, 140 | 797, 767, 790 |
| | present | 1.145, 1.091, 1.124 | 155, 144, 144 | 357, 290, 380 |

**The worst step is slower than in either earlier version, in every pair of runs,** by 0.015 to 0.16, and the median step by up to 0.035. The present code needs little over half of the baseline's CPU, mostly by
[waking less often](ticks.md), and leaves the worst of the four links sooner. [The journal](baseline.md#the-first-design) compares the other scenarios, at `794c509`.

### Faster links

    bench/real_runs.py build/weft scenarios/run-healthy.toml --set steps=3 size=32MiB link_rate=500Mbps

At twice the main job's rate, 64 hosts on one such VM **do not hold 1.3**: at `e3ef784` the first steps took 1.408, 1.384 and 1.334, and the others 1.18 to 1.26.
At `794c509`, on another VM, every step took 1.38 to 1.51.

## Against Gloo and Open MPI

All go through the same kernel switches, in turn, with every element checked ([how](../bench/peers/README.md)). These figures are of the present design, on
otherwise idle VMs of 32 cores. Each is the median step of one run, in ms, and every run is shown.
The table for a limiting processor was recorded in commit `0053b35`, and that for small tensors in `a1214d7`. Neither has been measured again since.

### Where the processor is the limit

    ./dev peers --unshaped --hosts-per-leaf 1 --leaves 2 --sizes 25MiB 256MiB --lanes 1 2 4 --with gloo-ring

**With one rank on a host, four lanes beat one Gloo, but Gloo is faster core for core, and no aim in this table is met in all three runs.** These VMs' processors lack AVX-512, so tags were made by OpenSSL, at
a third of the speed of [the vector code](cheap-packets.md). Gloo authenticates nothing. For 8 hosts, give `--leaves 8`.

| | cores | Weft's lanes | as many instances of Gloo | Weft over one Gloo | aim |
|---|---|---|---|---|---|
| 2 hosts, 256 MiB | 1 | 369, 318, 284 | 227, 180, 183 | 1.6 to 1.8 | 1.3 |
| | 2 | 208, 171, 161 | 120, 116, 116 | 0.88 to 0.95 | 0.85 |
| | 4 | 115, 110, 112 | 77, 80, 80 | 0.51 to 0.61 | 0.55 |
| 2 hosts, 25 MiB | 1 | 43, 37, 26 | 23, 22, 23 | 1.1 to 1.9 | 1.3 |
| | 2 | 24, 21, 21 | 15, 17, 14 | 0.92 to 1.06 | 0.85 |
| | 4 | 14, 14, 14 | 10, 12, 11 | 0.60 to 0.63 | 0.55 |
| 8 hosts, 256 MiB | 1 | 881, 881, 1,047 | 501, 560, 521 | 1.6 to 2.0 | 1.3 |
| | 2 | 576, 579, 555 | 360, 371, 362 | 1.03 to 1.15 | 0.85 |
| | 4 | 402, 480, 429 | 318, 309, 318 | 0.80 to 0.86 | 0.55 |
| 8 hosts, 25 MiB | 1 | 93, 90, 92 | 58, 60, 58 | 1.5 to 1.6 | 1.3 |
| | 2 | 52, 54, 52 | 46, 47, 45 | 0.90 to 0.91 | 0.85 |
| | 4 | 37, 44, 42 | 37, 40, 39 | 0.64 to 0.74 | 0.55 |

- **One host moves** 6 to 8 Gb/s each way with one lane, 10 to 13 with two and 19 with four (the first three rows). The aims were 14, 24 and 38.
- **CPU** on 8 hosts with 256 MiB is 2.2 to 2.7 s/GB with one lane and 3.3 to 3.7 with four. That is 1.3 to 1.6 times what as many instances of Gloo take (aim 1.25).
  It includes filling and checking the tensors, which is dearer in Weft's ranks.
- **With 32 spines** and not 8, the first case takes 314, 367 and 315 ms with one lane, and 117, 125 and 123 with four. That is from 15% less to 15% more with one, and 2 to 13% more with four (aim 15%).
- **The worst step** of a run took up to 1.4 times its median with Weft, and up to 1.3 times with Gloo.
- **The cause** is the cost of a packet: lanes are busy for nine tenths of a large operation. With 8 hosts of four lanes, all 32 cores are taken too. [The journal](cores-for-lanes.md) has the evidence.

The next two comparisons were made at `e3ef784`.

**With eight ranks on each of two hosts** (`--ranks-per-host 8`, 25 MiB), Weft takes 69, 74 and 80 ms with one lane, and 32, 28 and 29 with four. Gloo takes 67, 63 and 64, or 66, 58 and 60 in four instances.
So Weft is 3 to 25% slower than Gloo with one lane, and twice as fast with four.

**Through PyTorch** (`--with torch-gloo torch-weft --lanes 4`, two hosts, 25 MiB), Weft takes 25.7, 25.6 and 26.1 ms, and Gloo 28.7, 27.6 and 25.2. Weft alone takes 13 to 15; the backend
also copies each tensor in and out. The aim was to be no slower, and **one run of three misses it,** by 4%.

### Small tensors

    ./dev peers --sizes 8B 4KiB 64KiB --steps 30 --with weft-auto mpi-default gloo-hd

64 hosts share a VM of 32 cores, on links of 250 Mb/s. The figures are the median step in milliseconds, in each of three runs, which took turns.

| | Weft `auto` | Open MPI's default | Gloo's halving-doubling |
|---|---|---|---|
| 8 B | **3.25, 3.30, 3.56** | 3.43, 3.59, 4.78 | 4.58, 6.18, 5.77 |
| 4 KiB | 3.46, 3.75, 3.85 | **3.50, 3.52, 3.38** | 8.51, 8.96, 8.75 |
| 64 KiB | **10.0, 10.7, 10.1** | 36.5, 37.0, 59.2 | 15.6, 14.1, 33.0 |

- The aim was to be ahead of both from 8 B up. Weft was so in every run at 8 B, narrowly, and at 64 KiB. **At 4 KiB it misses: its median run takes 7% longer than Open MPI's.**
- The VM waited for its own host's processors during the third run, which shows most in the rivals' figures.
- Time here goes with packets and wake-ups. Up to 4 KiB `auto` works [through leaders](../docs/collectives.md#what-auto-chooses), which sends 160 packets of data where recursive doubling sends 384.
- Weft's step counts from a common start, and its last rank wakes about 0.8 ms after that. The rivals' ranks each time themselves.
  [The journal](small-tensors.md) has the rest.

### Where links are the limit

    ./dev peers --steps 4 --with gloo-ring mpi-ring-striped
    ./dev peers --steps 4 --with gloo-ring --placement packed
    ./dev peers --steps 4 --with gloo-ring --fault blackhole

A ring of 64 hosts sums 16 MiB on links of 250 Mb/s, at `e3ef784`. The figures are the median step over the 1,057 ms that its bytes need on a host's link, on seeds 1, 2 and 3.

| the ring's neighbours are | Weft | Gloo | Open MPI, tuned for the case |
|---|---|---|---|
| all on different leaves | **1.21, 1.20, 1.17** | 3.09, 5.11, 3.09 | 3.03, 2.22, 1.90 |
| on the same leaf where possible | 1.04, 1.04, 1.04 | **1.03, 1.03, 1.03** | not run |
| on different leaves, and an uplink starts to drop everything | **1.25, 1.21, 1.20** | hung in all three | not run |

- Weft's worst step was 1.25 in the first case, which keeps the limit of 1.3. In the last it was **1.302**, 1.24 and 1.22, but there the divisor makes no allowance for the lost link. Both cases miss the aim of 1.1.
- The VM's cores waited for its host's for 32, 20 and 3 s in the three rounds, and Weft and Open MPI were slower in the first two.
- In the first case the machine spends 15 to 16 CPU-seconds on each GB under Weft, 13 to 16 under Open MPI and 6 to 7 under Gloo, switches included.
  [The journal](cheap-packets.md#runs-on-slow-links) shows how Weft's time follows that load.

## Across machines

The VMs' network is a tunnel that runs on their own cores, with round trips of 1 to 2 ms and an MTU of 60,000. Their processors
differ by up to a factor of 2. Authentication was on and every byte was checked; none was wrong.

    ./dev bundle                                          # unpack it on each machine
    weft init --fabric F --scenario scenarios/run-many-machines.toml --cores 1 MACHINE...
    weft start --fabric F                                 # on each machine, with a copy of F
    weft run scenarios/run-many-machines.toml --fabric F --json result.json

**The present code has not been shown to keep 1.3 on the whole topology across machines.**

| code | VMs | steps, over the ideal (limit 1.3, aim 1.2) |
|---|---|---|
| `8f8b5cc` | 225: one of two cores for each switch, and 129 of one core for the 2,048 hosts | 1.143, 1.098, 1.100, 1.085 and 1.207, with exactly the faulty links blamed |
| `6caaacc` | 96: one of two cores for each leaf with its hosts, and one of one core for each spine | **3.1 to 3.4**, and the run was stopped after three |

Each is one run. The second had half the cores, and [one core is probably too little for a spine](across-machines.md#one-core-for-a-spine). We have not proved that, so a regression is not ruled out.
[The journal](across-machines.md#the-first-designs-figures) has the first design's runs on up to 96 VMs, and its audit under real power cuts.

### The 5 ms and the 2 ms

`run-timing` has 9 hosts at 600 Mb/s. It ran on 7 VMs, one for each switch, with each leaf's hosts on its machine. **At `95b87cc` it missed the 2 ms
in all nine runs and 1.3 in eight.** In the six that were judged, data left each failed link within 0.8 ms of the verdict.

| cores on each VM | code | seeds | worst step | longest overload, ms |
|---|---|---|---|---|
| 2 | `95b87cc` | 811 to 813 | **1.47, 1.41, 1.80** | **6.8, 5.0, 3.6** |
| 4 | `95b87cc` | 811 to 813 | **1.33, 1.48, 1.63** | **14.9, 4.5, 3.2** |
| 4, in turn with the next row | `95b87cc` | 821 to 823 | 1.27, **2.13, 2.25** | **3.6, 5.4, 5.9** |
| 4 | `8f8b5cc` | 821 to 823 | 1.24, **1.40, 1.83** | **5.0**, 1.8, **2.3** |

Blame was inexact in two of the six runs on four cores, and in one of `8f8b5cc`'s three. The first design took 1.08 to 1.15 on other such VMs.

**These VMs' network could not carry the scenario.** With plain UDP and nothing of Weft (`bench/bare_network.py`), the 1.8 Gb/s that a leaf sends lost 5 to 15% of its datagrams, and
a round trip's 99th percentile was 95 to 147 ms. [Further runs in turn with `8f8b5cc`](across-machines.md#a-network-that-could-not-carry-the-test) favoured each version twice, so they
show neither a regression nor that there is none.

### Losing machines

On the two-core VMs, during 20 steps of that ring, one spine's machine lost its power and another's was cut off ten seconds later. Every step ended with the right bytes,
and exactly those two spines were blamed. Steps took 2.2 to 2.6 s before, and 3.4 to 4.4 s after, where the ideal for the two spines that were left is 2.4 s.
