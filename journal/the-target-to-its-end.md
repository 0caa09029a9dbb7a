# The target on 16,384 hosts, to its end

> **The two drivers.** Six steps of `sim-planes-full-size.toml` take 1.11 to 1.19 of the ideal, in 58 GiB and 37 minutes on 32 cores.

## The question

The shipping code had [never finished](last-checks-of-0.4.md#the-full-size) this scenario. **How long do its six steps take with all 128 groups on full uplinks, and do they fit in 64 GiB and 15 minutes a step on 32 cores?**
Copies with two groups keep the shape but leave the uplinks empty, and those with 32 spines have a quarter of the paths.
Our own machine could not answer it: its hypervisor withheld half of its cores, and the ten that were free would have simulated two steps in the time at hand. So the run needs one borrowed machine of exactly that size, for about 45 minutes.

## The answer

**The worst step took 1.185 and the median 1.142. That keeps the limit of 1.2, and two steps of the six miss the goal of 1.15.** These are simulated times, on one seed.

The code was `9a6ff86b` with the changes `955fab61` to `a8bc07be`, in the usual build. The file was unchanged, so the algorithm was `auto`.
That has since learnt to slice rows of 16 hosts or more, but these rows are shorter. A copy with one group sent the same number of packets in its first 200 us before that change and after it.

The ideal is 2.55 ms: 255 MB each way on four ports of 200 Gb/s, and a little more for the ports that are lost. Headers add 0.033 to it. Each of the 128 groups has one host in every rack.

| step | what happens | ms | half of the groups, over the ideal | 90% | **the last** | wall time, s | processor time, s | peak memory, GiB |
|---|---|---|---|---|---|---|---|---|
| 1 | 183 dead cables and 8 slow ones are found | 2.99 | 1.141 | 1.155 | **1.173** | 348 | 9,328 | 38.7 |
| 2 | a spine dies | 2.91 | 1.112 | 1.121 | **1.142** | 307 | 8,436 | 39.4 |
| 3 | a leaf dies, and every group changes its plan | 3.03 | 1.159 | 1.168 | **1.185** | 419 | 11,378 | 56.4 |
| 4 | | 2.92 | 1.110 | 1.127 | **1.144** | 408 | 11,324 | 57.6 |
| 5 | | 2.85 | 1.098 | 1.105 | **1.113** | 363 | 9,987 | 57.7 |
| 6 | | 2.87 | 1.095 | 1.111 | **1.122** | 352 | 9,393 | 57.8 |

No result was wrong, blame was exact, and all eight slow ports were named. The spine and the leaf had their verdicts after 148 and 156 us, and were left 98 and 165 us later. The longest overload was 1.1 ms.

The run had 6.1 billion data packets, at 9.8 us each. Its threads used 85% of the 32 cores, their spinning at barriers included, and the hypervisor withheld 1%.
**It keeps every limit of `scenarios/expect.json` but that on wall time: 2,197 s, against 1,800.**

## Where the time goes

Times are in ms: when half of a group's hosts had ended the phase, when 90% had, and when the last one had.

| | the median of 768 calls | the slowest of step 1 | of step 2 | of step 3, and of all |
|---|---|---|---|---|
| a row's operands | 2.73, 2.75, 2.78 | 2.85, 2.86, 2.93 | 2.73, 2.75, **2.87** | 2.85, 2.90, 2.98 |
| a column's operands | 2.76, 2.77, 2.79 | 2.87, 2.89, 2.94 | 2.76, 2.87, 2.87 | 2.91, 2.95, 2.99 |
| a column's results | 2.78, 2.79, 2.81 | 2.88, 2.94, 2.95 | 2.77, 2.88, 2.88 | 2.93, 2.98, 2.99 |
| finished | 2.82, 2.83, 2.84 | 2.98, 2.98, 2.99 | 2.90, 2.91, 2.91 | 3.01, 3.02, 3.03 |
| **ports, until 90% had finished:** sending | 93% | 92% | 90% | 88% |
| control packets | 2% | 3% | 2% | 4% |
| waiting for a window | 3% | 1% | 3% | 2% |
| for inputs or a peer | 1% | 1% | 1% | 3% |
| with nothing left | 1% | 2% | 3% | 2% |

Computing and disks take no time in a simulation. For every 100 data packets there were 31 acknowledgements, 12 probes, 9 scouts and tail probes, 4 references and 2 notices.

**Why the last were last:**

- **In steps 1 and 3, a fault.** A group that changes its plan in mid-call sends again what it had not finished: 4.6% more data in the slowest group of step 1, which had a dead port, and 1.5% in step 3. It also opens three times as many streams in step 3.
  That is no tail, since the median group of step 3 misses 1.15 too.
- **In steps 2, 4 and 5, waiting for one row's operands.** In the slowest group the last host had them 0.07 to 0.12 ms after 90% had, where the median group's took 0.02. Every host then waits for that block.
  These hosts were in racks with 2, 3 and 5 dead uplinks, where the mean is 1.2. That suggests an uneven share of full links, but three cases do not show it, and it was not traced.
- **Not the groups with a bad port,** once that is known. In steps 2 and 3 the median of the 24 with a dead port was 1.092 and 1.158, and that of the 96 sound groups 1.114 and 1.161. A trial with throwaway patches had found the opposite, and 1.275.

With two groups, and so nearly empty uplinks, the median step takes 1.10. With a dead port and a slow one, the step that finds them takes 1.143, and one in which the spine and the leaf both die 1.121. So full uplinks cost 0.03 to 0.06 in a step with faults, and about 0.02 otherwise.
On the two groups without bad ports, the sliced plan of `9a6ff86b` took 1.141, 1.103 and 1.117 where `auto` took 1.104, 1.098 and 1.125. It was not run at full size.

## What stands in the way

1. **Of 1.15: the change of plan.** A quiet step's median group takes 1.10, so a fault may cost 0.05 with its tail, and it costs 0.08 to 0.09.
2. **Of less memory: the same change.** It seats the hosts in other rows, so each meets some twenty new leaves, at 36 KB of paths each, and keeps what it had learnt of the old ones. By a small copy's heap, that is about two thirds of the 17 GiB of step 3. Keeping the rows should help with both, but changes behaviour, and was not tried.
3. **Of 30 minutes: a flat profile.** In the run's first 0.1 ms, no function has over 6%. The switches' queues take about a fifth, and the search for a sender that may use a free port an eighth.

## What each change gained

None changes a result: 111 replays of the soak were compared with the build before, and every build below sent the same number of packets.

Each row adds one change to the row above. Each cell has the processor time of three runs in seconds, and the peak memory in GB. All 21 simulations ran at once, on one thread each, on an otherwise idle VM of 32 AMD EPYC cores. Compare within a run, since runs differ more than builds.

| | the target with 4 groups, its spine dead at 100 us and its leaf at 200, for 500 us | 1,536 hosts on 16 spines, in 12 groups, for 160 us | `sim-full-uplinks`, sliced, for 200 us |
|---|---|---|---|
| `9a6ff86b` | 80, 80, 66; 2.21 | 38, 31, 31; 1.79 | 57, 49, 42; 2.90 |
| `955fab61`: no lists of paths are kept | 79, 79, 66; **1.96** | 37, 35, 30; 1.77 | 59, 48, 43; 2.88 |
| `04927939`: prefetching by arrival, and a cursor for tail probes | 77, 73, 64; 1.96 | 40, 33, 28; 1.77 | **50, 43, 38**; 2.88 |
| `60367a71`: idle paths' records are forgotten | 79, 73, 64; 1.95 | 39, 31, 27; 1.78 | 50, 44, 36; 2.85 |
| `a8bc07be`: oversized buffers are freed, and switches fetch packets ahead | 76, 76, 65; **1.77** | 37, 32, 28; 1.72 | 52, 43, 39; 2.79 |
| not kept: link-time optimisation | 75, 73, 63 | 36, 30, 26 | 50, 40, 36 |
| not kept: that, guided by a profile | 68, 67, 57 | 31, 27, 23 | 46, 36, 33 |

**Memory fell by a fifth on the copy with faults. Time fell by a tenth for sliced calls, and by no more than the noise for the rest.**

- The lists of paths were 0.5 MB a host, which would be 8 GB at full size. Without that saving the run would probably not have fitted.
- Sliced calls had had no prefetching, because a host with many streams was thought to touch few. For other calls, fetching only the streams that have arrivals, or 16 or 32 of the ready senders, or all senders, made no difference.
- We had expected more of the scoreboard, whose records took 143 KB a host in a sliced call. Under `auto` they took 32 KB.
- The switches' prefetching shows no gain, though the profile put their time at those very loads. It was timed only together with the freeing of buffers, which may cost as much. It should go unless it gains at full size.
- Link-time optimisation gains 1 to 8%, and a profile 10 to 17% in all. The first takes the work of every link out of ccache's reach, and the second needs two builds and a run, so neither was adopted.
- The soak's profile is flat too: `CableMonitor` has about 15% in a dozen functions, and none has 5%. Nothing was changed there, nor at the threads' barrier. So CI gains next to nothing from this work.
