# Nine packets in a bin of eight

> **Placing packets.** Five causes of overload on slow links, and how a trace told them apart.

**The problem.** In `run-timing` (600 Mb/s, three hosts on a leaf, a round trip of 1.5 to 2 ms) the longest overload was 1.8 to
5.9 ms against a limit of 2. The meter's bin is 0.45 ms and holds eight packets, and five bins in a row with more than nine miss the
limit. So a queue that grows or drains by six packets in 2.3 ms is already too much, and feedback comes too late to prevent it.

We printed the sender and class of each packet in the bins before every long overload, and each host's rate, window, weights and
delays. `weft sim` on the same file gave 3.2 ms, so part of the search was made there. To learn what stalls do, we stopped a random
node for 1 to 6 ms four times a second. Below, "busy" figures are from a loaded machine at real-time priority, and the others from an
idle VM of 32 cores.

## The causes

| what the trace showed | cause | cure |
|---|---|---|
| One host at full rate for a second, where its share was 2/3. | The pacer clipped each measured rate to 2% either way, so irregular acknowledgements could carry it upwards (inferred; a unit test did not reproduce it). From 1.2 times the share, its bonus for boldness outweighed the largest step down. | What is clipped counts towards the next period, and a falling rate gets no bonus. |
| Nine packets a bin from one sender on a last hop, as another sender stops. | A queue that stood in the uplinks drains through several spines at once. | While a queue stands, hosts send up to 4% under their share, and come back slowly. |
| Shares of 0.55 to 1 on equal paths; ten packets a bin on one uplink for 12 ms after a spine has stalled. | In a round trip of 32 packets, noise of two packets moves the weights far, and what leaves one path lands on the others at once. | Weights take their steps over 112 packets, as they do at 400 Gb/s. The pacer bounds the busiest path, not the mean. |
| Probes on a full last hop. | They return on top of data, and a burst of four packets came on top of their tenth of the link. | Where senders cannot soon make room, the burst is one packet and no probes take more than a tenth. |
| A delay of 700 us on paths with no queue; 25 ms of probes in one burst. | The testbed dated priority packets back to its watermark. That was harmless while switches stamped delays, but references are now the base of every delay. | They take their link's time at the watermark and keep their true times. Data waits on its last hop too. |

It is one law for all rates. `Timing::sluggishness` is four round trips over the 2 ms, and each bound relaxes as that falls below 1. At
400 Gb/s it is 0.02, and only the first cure has any effect. The meters did not change.

## The steps

| | longest overload of each run, ms | runs of three bins |
|---|---|---|
| before (busy) | 4.1, 4.5 | |
| the pacer's walk mended; weights over 32, 128 and 256 packets (busy) | 5.9, 6.3, 2.3 | 122, 85, 47 |
| and draining, with shorter bursts of probes (busy) | 11.3, 1.8, 1.4, 1.4, 1.4, 2.3 | 5 to 12 |
| the same, while hosts, leaves or spines are stopped (busy) | 2.3, 6.8, 11.7 | 8, 45, 19 |
| and the bound on the busiest path, with the same stops (busy) | 1.4, 1.4, 1.4 | 7, 19, 12 |
| and references that wait for the watermark, so that delays are true | 1.8, 2.3, 1.8, 2.3 | 44 to 53 |
| the same, but every packet waits | 1.4, 1.8, 2.3 | 32 to 36 |
| true times for priority packets, and a drain that fades slowly | 1.4 five times, 1.8 | 2 to 6 |
| **the same, with the reworked probes** | **1.4 five times, 1.8** | |

In the last row steps take 1.05 to 1.09 of the ideal (the aim is 1.12), and the last packet leaves at most 0.3 ms after a verdict.
**The peak load over 2 ms is 1.13 to 1.33, and misses its aim of 1.05.** In 2 ms a link carries 35 packets, so the aim allows one too
many; the simulator gives 1.14 to 1.21. The margin of the limit is one bin: 1.8 ms is the last value that passes.

## Wrong guesses

- **The false delay was doing good.** It held every host 4% under its share. When we removed it, near misses rose fivefold: hosts
  drained the queue, climbed to 4% over their shares, and did it again. With a fade of 0.004 a period the simulator still counted 72
  runs of three bins; with 0.001, 2 or 3.
- **Fixed thresholds** of two packets of queue and 4% of imbalance cost `run-healthy` 1.12 instead of 1.07, and `run-crowd` 1.41 instead
  of 1.25. With more hosts on a leaf, chance alone gives more of both, so they now grow with the count of neighbours. Larger leaves on
  such slow links are therefore guarded less well; no scenario measures that.
- **Calm weights on every slow link** took `sim-slow-fabric` (10 Gb/s) from 1.11 to 1.17 up to 1.12 to 1.27 on four seeds. There feedback is
  quick enough, so they too follow the sluggishness: 1.10 to 1.17.
- **Dating priority packets at most 6 ms back** ended the bursts of probes, but any longer stall then made a burst of data: 2.3 to 4.1 ms in
  five of six busy runs.
- Slower probes (a sixteenth of the link) gained nothing, and neither would a quicker testbed: the simulator missed the limit with hops of 1 us.

## What it costs

On one seed, `sim-background` stayed at 1.070, `sim-crawling-links` went from 1.137 to 1.130 and `sim-gray` from 1.094 to 1.101. The 27
wider scenarios moved by 0.03 at most, in both directions. On processes, over three seeds:

| | worst step | aim |
|---|---|---|
| `run-healthy` | 1.07 to 1.115; over the aim in three runs of five | 1.08 |
| `run-eight-ranks` | 1.06 to 1.07 | 1.12 |
| `run-four-faults` | 1.07 to 1.09; lossy links are clear after 245 to 580 ms | 1.10; 250 ms |
| `run-half-down` | 1.10 to 1.12 in the first step, which meets four dead links unwarned; 1.06 after | 1.08 |

    bench/real_runs.py build/weft scenarios/run-timing.toml
