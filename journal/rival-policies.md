# Making the rivals as good as we could

> **Placing packets.** Rotation was losing to our windows, not to our weights. Tuning it cut a claimed gain from 23% to 5%.

**The problem.** What feedback is worth is the gap between Weft and its best rival. The rivals first ran with windows that
had been tuned for Weft, so that gap was partly our own making. Figures are simulated slowdowns on one seed, at 128 hosts
(16 leaves, 8 spines) unless stated. The cases are those of `bench/findings/cases.py`.

## Rotation was losing to our windows, not to our weights

We expected the rivals' own settings to matter and the shared ones not to. It was the other way round. With four of one
leaf's links at quarter speed:

| `rotate`, with a target delay of | permutation | halving-doubling | permutation: sent again | overload |
|---|---|---|---|---|
| 0.1, as Weft's | 2.56 | 2.59 | under 1% | 0.6 ms |
| 0.6 | 2.34 | 2.32 | 1% | 2.3 ms |
| 1 | 1.19 | 1.55 | 7% | 1.2 ms |
| **2** | 1.19 | 1.58 | 7% | 1.2 ms |
| Weft | 1.07 | 1.15 | under 1% | 0.6 ms |

A window that minds delay slows all paths to the pace of the slowest. One that does not lets the slow link trim, and the
resent packets mostly take other paths: trimming is itself a crude feedback. So `rotate`, `spray` and `flowlet` now aim at 2
round trips between switches (`624a1d8`); 2 beat 1 with few paths, 1.96 against 2.26. At 2,048 hosts this cut the gain that
we would have claimed on slow links from 23% to 5%.

It has a price. The link is then over 100% for as long as the job runs, even after plain failures: 100 ms in
`sim-full-size`. We looked for one setting with both virtues, by capping what a single sample can take from a window, so that
one slow path is outvoted while a queue on all is not (`6070e17`). With a target of 0.1 it did little (2.30), and with 0.6 it
trimmed like the deep queue (1.19, 7% sent again). We removed it. The findings show both settings, and take the better one in
each cell.

`reps` was best at a mark of 0.6 among 0.1 to 1.3 (geometric means over six cases 1.39, 1.39, 1.37, **1.31**, 1.33, 1.32). A
deep queue lost 0.01 there and won 0.03 at 512 hosts, so it too has two columns. `flowlet` does best with the shortest gap,
1.01 packets (1.94, against 2.09 at 1.1), when every acknowledgement that the host sends ends a flowlet.

## What `greedy` should be

Its reports could have come from an oracle in the simulator. Instead switches send them to the controller, which sends them to
hosts, so that it runs on real processes and `stale` ages it. A load is bytes sent plus queue, since by bytes alone a slow link
looks quiet.

Fresher reports hardly help: every 2, 8, 32 and 128 round trips gave 2.93, 3.01, 3.14 and 3.27. With the management network's
delay cut from 500 us to 20 us, a permutation still took 2.9 to 4.2. We kept 8, because under a `stale` fault every report in
flight is held in memory. Rotating over the best 2, 4 or all 8 paths gave 2.38, 1.94 and 1.82; the last ignores the reports
altogether. So one path is the default, as the name says.

## Our own margin

The sweep was meant to confirm a wide margin, and did not. At 128 hosts twice the gains were harmless; at 2,048 they cost 0.2.
A check on a small fabric would have overstated it.

| share and weight gains | feedback 2 / 4 round trips older | gains x3 | few paths, 512 hosts |
|---|---|---|---|
| **0.5, 0.15** | 1.21 / 1.37 | 1.36 | 1.113 |
| 0.35, 0.075 | 1.06 / 1.14 | 1.05 | 1.142 |
| 0.25, 0.04 | 1.05 / 1.06 | 1.05 | 1.188 |

Lower gains buy margin, and pay for it wherever the weights have far to go in a short step. We kept the higher ones.
