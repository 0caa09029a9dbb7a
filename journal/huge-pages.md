# Huge pages for tensors, and two streams for copies

> **The two drivers.** Shared memory that is used again moves into huge pages, and copying in two streams gains nothing. What bounds sockets.

**The problem.** Sockets missed their limits at 256 MiB, as did DPDK, and [a trial](dpdk-lanes.md) had gained 7 to 13% from huge pages.
**They gave less this time: copies and the check of pointers gained, and the transfer itself not measurably. Two streams gained nothing in whole calls, and were taken out. No missed limit is shown to be met.**

## The design

Most systems have `shmem_enabled=never`, so only `MADV_COLLAPSE` gives shared memory huge pages. It serves every process whose mapping is aligned, so the library does it and the daemon only aligns.

| question | chosen | not chosen, and why |
|---|---|---|
| When? | After the second call that uses a whole huge page, and again after the 16th and 128th. | In `weft_alloc`, which would cease to be lazy. At the first use: collapsing 256 MiB took 291 and 1,113 ms on a crowded VM, and its first faults 273. |
| Who? | A thread of the library, which ends when it is idle. The pages are then charged to the job. | The caller or the progress thread, which would delay calls by that much. |
| Which pages? | Those that `mincore` finds whole, so scratch stays sparse. | Touching one small page and collapsing the holes, in place of 512 faults: 250 and 639 ms against 273. We guess that the host's faults are most of both. |
| Beside a transfer? | No page is begun while it is lent, since the packet thread would wait for it. | So a loop with no pause between calls on one buffer gains little. |

Two things showed only when the unit tests ran six at a time. A collapse fails with `EAGAIN` now and then, so it is tried again. And a page that a process touches while it moves can stay mapped there as small pages, which is left so.
A freed block first waits for its page under way, since a collapse fills holes.

**An aligned address was at first only a hint.** With two threads mapping, 89 of 4,000 mappings lost it, and could then never have huge pages. It now stays reserved.
That is probably why a test once found too few in a daemon for two minutes. That failure did not recur in 48 tries, so the cause is inferred.

## What each gained

On a VM of 32 Zen 3 cores. The commit "Trial: variants of the sockets' and DPDK's loops" has the scripts and every variant. Times are in ms for 256 MiB, in two runs, each the best of five.

| copy between `malloc`'s memory and shared memory | in | out |
|---|---|---|
| small pages (before) | 19.5, 20.1 | 19.5, 19.9 |
| huge pages, as in all rows below | 17.6, 17.6 | 17.5, 17.5 |
| prefetching 1 KiB ahead | 17.5, 19.3 | 15.8, 17.5 |
| touching the page after next, on both sides | 16.2, 16.9 | 15.6, 16.3 |
| two streams, at different places in their pages | 15.1, 16.0 | 14.2, 15.7 |
| four streams | 13.4, 13.9 | 13.5, 15.0 |
| two streams, and touching the page after next | 13.1, 13.8 | 13.0, 13.7 |

That last loop, as written for the library, was timed alone only on a crowded Zen 5: 12.4 to 13.2 against 13.5 to 15.8 in huge pages, and 13.7 to 14.2 against 14.1 to 16.4 in small ones. It was not timed on Intel.

Whole calls ran in random order, on four groups of cores at once, and in a second series on two. Each cell is the median, range and number of runs.
**Runs of one variant fall near 160 or near 210 ms, the floor's too, so a median shows mostly which of the two it drew.** The column for huge pages had the trial's switches compiled in, and not the two streams.

| first series | before | huge pages | Gloo | floor, in huge pages |
|---|---|---|---|---|
| sockets, one core | 179 (156 to 221; 8) | 216 (163 to 236; 9) | 188 (155 to 251) | 176 (133 to 186) |
| that, in ordinary memory | 257 (228 to 315; 8) | 242 (229 to 288; 9) | | |
| sockets, two cores | 124 (114 to 144; 8) | 119 (99 to 140; 8) | 138 (118 to 166) | 103 (93 to 127) |
| that, in ordinary memory | 183 (172 to 233; 8) | 185 (151 to 207; 8) | | |
| DPDK, one core | 112 (88 to 126; 9) | 103 (97 to 124; 9) | 192 (154 to 252) | 56 (52 to 92) |
| **second series, of 3 or 4 runs** | | | | |
| sockets, one core | 207 (180 to 224) | 192 (169 to 227) | 186 | 171 |
| that, in ordinary memory | 272 (246 to 290) | 265 (238 to 292) | | |
| sockets, two cores | 137 (112 to 152) | 129 (129 to 136) | 144 | 100 |
| that, in ordinary memory | 181 (171 to 182) | 178 (166 to 190) | | |
| DPDK, one core | 98 (92 to 116) | 98 (94 to 115) | 203 | 54 |
| 25 MiB, one core: shared, ordinary | 18.8, 27.7 | 18.3, 24.9 | 24.1 | 14.8 |
| 25 MiB, two cores: shared, ordinary | 13.9, 19.3 | 15.1, 19.6 | 16.2 | 11.3 |
| **alone, 2 or 3 runs:** DPDK, eight cores | 38.6 (34 to 40) | 39.1 (37 to 42) | 64 | 17.4 |

The benchmark now takes eight steps and not four, since the first two or three have small pages. Whether all pages had moved by its median step was not checked on that VM.

None of these was kept. They had 8 or 9 runs on one core, and only the prefetching is worth a longer series.

| beside huge pages | sockets (216; best 163) | DPDK (103; best 97) |
|---|---|---|
| fetching the next addends during the tags of a batch | 173; 159 | 102; 95, and in batches of 8: 99; 86 |
| sums written to the cache | 183; 173 | 115; 97 |
| reading 2 messages at a time, and summing each at once | 189; 161 | |
| and sending 14 packets a turn, not 60 | 218; 205 | |
| sending each burst as soon as it has its tags | 193; 166 | |
| a window of 112 packets; under DPDK of 48 and of 512 | 207; 166 | 117; 98, and 114; 101 |

## Two streams in whole calls

The commit "Copy a large tensor in two streams, and look up pages ahead" has the loop and its test. By the first table it should have saved 8 ms in a call of 256 MiB.
One build chose the loop by a variable, and both took turns on the same daemons, in the rows of `./dev datapath` for ordinary memory. Each cell is the median and range of twelve runs, in ms, on an idle VM of 32 AMD EPYC cores.

| tensor | cores of a host | one stream | two streams |
|---|---|---|---|
| 25 MiB | 1 | 24.1 (22.8 to 35.9) | 24.0 (22.7 to 33.9) |
| | 2 | 19.2 (15.6 to 21.1) | 19.2 (15.7 to 20.7) |
| 256 MiB | 1 | 233 (221 to 271) | 239 (214 to 298) |
| | 2 | 155 (144 to 184) | 156 (142 to 181) |

A gain of 3% could hide in those ranges, but none shows, so its 70 lines went.

Ratios over Gloo could not have decided this. In three runs each, in turn, 7b614181 took 1.15 (1.13 to 1.16) of Gloo's time at 256 MiB on one core, and the build with two streams 1.34 (1.06 to 1.70).
Yet Weft's own times were 273 (265 to 350) and 251 (224 to 285) ms: Gloo happened to take 230 to 301 beside the first, and 167 to 237 beside the second.

## Why `weft bench allreduce` in place had become slower

Reading the code gives two causes. Release `13b49423` was not run again.

- The copy of the result into a buffer from `weft_alloc` first checks every page, which that release did not. That takes 14.5 to 15.5 ms in small pages, and under 0.1 in huge ones.
- A copy of 64 MiB or more is [freed after its first use](copies-and-memory.md#memory), so with the default of one warm-up the first timed call faults it in again. That stays, for the sake of DDP's peak memory.

On two lanes, in place took 64 to 80 ms more than out of place before, and 55 to 82 now (three runs each). With `-w 4` it took 45 and 46 more, and now 35 and 39.

## What bounds sockets

A profile of a daemon on one core, on a crowded Zen 5:

| share | |
|---|---|
| 35% | the kernel's interrupts for each message: three switches, and the far host's receipt |
| 21% | tags |
| 16% | the kernel's two copies, and its clearing of the pages between them |
| 10% | sums and the writing of results |
| 18% | the rest of the system calls, and the protocol |

A step sends 5,100 messages where 4,300 would hold its data, so little is left to gain there. On real switches most of the first row would not be the host's, for Gloo either.
At 256 MiB the floor itself took 0.92 and 0.94 of Gloo's time on one core here, and 0.86 in their best runs, so the limit of 0.85 leaves a protocol nothing.
