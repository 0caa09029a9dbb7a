# Balancing the fabric with only a few paths

> **Placing packets.** Eager swapping to better paths is a herd in slow motion. A balanced plan and fair windows did the work.

*This entry describes the design with stamping switches, up to `09204ec`.
[congestion-from-host-clocks](congestion-from-host-clocks.md) says what has replaced the stamps.*

**The problem.** With all 32 paths, rotation balances every link by construction. The requirements say "a
few". Our first version gave each host a random order of spines, and swapped a path for a spare when
its weight fell. It missed the promise: `sim-few-paths` (8 of 32) took 1.41, and two paths of 16 took
2.39. With random eights, a link is in 8 sets give or take 2.5, and the unlucky ones idle.

All figures are simulated p99 slowdowns on one seed. They move by about 0.02 between seeds, and by 0.1
with two paths. The cases, all with a link down or worse:

- **8/32**: a permutation of 48 MiB, 1,024 hosts. It lasts 100 round trips, so the start counts.
- **2/32**: the same with two paths; from step 3 on, 96 MiB and 512 hosts.
- **rounds** and **ring**: `scenarios/wider/sim-four-paths.toml` and `sim-four-paths-ring.toml`.

## 1. Scout the spares and swap to the best (`c480e9a`): worse than never swapping

| swaps | 8/32 | 2/32 | rounds | ring |
|---|---|---|---|---|
| none | 1.275 | 2.44 | 1.329 | 1.230 |
| rate 0.3 | 1.225 | 1.57 | 1.230 | 1.139 |
| rate 1 | 1.395 | 1.77 | 1.405 | 1.243 |
| rate 10 | 1.609 | 1.88 | 1.646 | 1.573 |

We had guessed that the fabric lacked information. It lacked calm. A swap moves an eighth of a host
onto two links and off two others; their other users react; that looks like imbalance and draws more
swaps. It is the greedy herd in slow motion.

## 2. A plan that balances the uplinks, and stamps that show idleness (`768a17c`)

The controller does not know the traffic, so it cannot balance downlinks. It can balance uplinks for
*any* traffic, by giving a leaf's hosts the rows of a Latin square. Separately, an empty queue does
not say whether a link is at 50% or 95%, so switches now take recent idle time off the stamp.

| | 8/32 | 2/32 | rounds | ring |
|---|---|---|---|---|
| the plan, no swaps, no idle credit | 1.136 | 2.11 | 1.185 | 1.118 |
| the plan, swapping only light paths | 1.116 | 2.03 | 1.150 | 1.075 |
| the same with idle credit | 1.102 | 2.20 | 1.142 | 1.087 |
| idle credit four times as strong | 1.372 | 2.10 | 1.358 | 1.267 |

The gains were raised in the same step, so the first row is not the plan's alone. Idle credit seemed
not worth having until swaps were right; see the last table.

## 3. Decide when a scout returns, about that spare only (`4b632b8`)

Choosing the best of 24 stale scouts sends everyone to one link. Deciding on each fresh one, with a
small probability and a price on the load moved, does not. At rate 0.2 it still fed on its own noise
(8/32: 1.256); at 0.02 to 0.04 it gave 1.11, 1.47, 1.13 to 1.16 and 1.09.

Pricing a path by its worse link instead of the sum, discarding the slowest path instead of the
lightest, and swapping only when a host had suffered for a while (`751a57d`) all made no difference.

## 4. The real culprit was fairness (`751a57d`)

A step ends with its slowest host, and the links were by now well used on average. What remained was
that a few hosts took all of the shortfall. Making a slowed sender tolerate much more queue (see
[windows.md](windows.md)) took the four cases from 1.163, 1.49, 1.181 and 1.107 to **1.079, 1.32, 1.128
and 1.056**. We had been tuning the wrong controller.

## What each part is worth now (`502a579`)

| | 8/32 | `sim-two-paths` | rounds |
|---|---|---|---|
| everything | 1.075 | 1.183 | 1.143 |
| no swaps (`--set swap_rate=0`) | 1.076 | 1.867 | 1.173 |
| no idle credit (`--set idle_weight=0`) | 1.083 | 1.293 | 1.152 |
| the first window law | 1.141 | 1.378 | 1.160 |
| no feedback (`--policy rotate`) | 1.715 | | |

So with 8 paths, the plan and the weights are enough. Scouts cost 0.2% and earn it only with two to
four. `sim-few-paths` is now 1.05 to 1.06 on three seeds.

We did not build the obvious shortcut of sliding the set along every round trip. It would be spraying
over all 32 under another name.

## The gains, and their margin

These experiments left the gains at 0.5 (present delay) and 0.15 (lasting weight). Doubling both is
harmless and tripling them is not; [the findings](../docs/findings.md) have the sweep. We tried 0.35 and
0.075 wherever all paths are in use, which doubles that margin (`--set share_gain=0.35 --set
weight_gain=0.075`). It cost `sim-slow-links` 1.107 to 1.164, since halving-doubling gives each path only
a few dozen round trips to learn in, so we kept the higher gains. Letting a starved path's last delay
fade, against wind-up, changed nothing.

The `rotate` figure above is with Weft's own window target. The rivals now have a target that suits them.
