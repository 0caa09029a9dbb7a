# What probes cost, and letting lost data do half of their work

> **Placing packets.** One host's probes hold up every host. Lost data now says how much a link loses, and probes only where.

**The problem.** At `7cae459`, probes alone decided how much a link lost, and that was both slow and dear.
A 2% loss of full packets took 8 ms to blame at 100 Gb/s, against a promise of 5. And a collective waits for its
slowest host, so whatever one prober spends, every host pays. We knew because we ran each case with the reports of
loss switched off: one cable on each of two spines losing 0.3% cost short steps 1.24 without probes and 1.8 with them.
Four links at a quarter of their rate cost a permutation 1.07 without, and 1.22 with.

## How much, from the data

A loaded link carries 12,000 packets in a millisecond, and a prober can afford 3,000 for four loops. So the data is by
far the better sample. The difficulty is the denominator, since only hosts that have lost something speak up.

| option | verdict |
|---|---|
| Each report says how many packets its host sent since its last loss | Not built. The short gaps end first, so 0.3% looks like 1% for the first 0.3 ms. |
| After a first loss, a host reports every 32 packets whether it loses or not | Not built. It has no bias at any load, but needs counts for each path and five more messages for each loss. |
| Each host judges its own path | Not built. One of 32 paths carries 375 packets in a millisecond, so 1% needs 5 ms. |
| **Count losses against what the link could have carried** | Built. It needs no counts, and errs only towards caution. |

Data cannot say which link of a path is at fault, so probes still locate it. They need four losses for that, where
they needed up to seventeen to prove a rate. On a lightly loaded link the data proves nothing, and probes do it all.

Milliseconds from onset to verdict, as median and worst of 8 to 24 seeds, on 32 rough hosts. The loss spares small packets.

| case | probes alone | now |
|---|---|---|
| 2%, 400 Gb/s | 1.3, 1.7 | 1.0, 1.4 |
| 2%, 100 Gb/s | 8.0, and some never in 12 | 2.1, 3.0 |
| 1%, 400 Gb/s, link full | never in 5 | 1.3, 1.9 |
| 1%, 400 Gb/s, link two thirds full | never in 5 | 3.0, and some never in 5 |
| 1%, 100 Gb/s, or a link that is nearly idle | never in 5 | 9, or never in 5 |

**A loss of just 1% that spares small packets still misses 5 ms unless the link is fast and busy.** The second option
above is the way to mend part of that. A loss that hits all sizes is blamed in 0.4 ms at 2%, and in 1 to 4 ms at 1%.

## What else was being wasted

- A cable that loses 0.3% each way loses 0.6% of its probes, which is just where the sum neither rises nor falls. So
  it was probed in haste for ever, and now and then convicted. Small probes now break even at 0.8%, and while they are
  lost as often as full-size ones, the full-size ones are not hurried. Twice we starved the small ones of the samples
  that show this, by giving all of the budget to whichever size was in haste.
- Probes could take a host's whole link for 200 us, in a step of 325. The burst is now one round trip.
- A train's first probe was paid for as routine and the other 23 as urgent, and a link that already had its name was
  measured again every half millisecond. The permutation above now takes 1.09.
- A prober whose own cable loses sees every loop lose, and hurried them all.
- In an all-to-all, streams ended before they had measured any delay, so drops passed for faults and set every leaf
  probing. Losses are now judged by the delay of all that leaves the leaf: 1.30 became 1.20.

## Workloads drawn at random

With every given scenario passing, we drew 48 others: 100 to 800 Gb/s, other cables, buffers and shapes, and four faults each.
Eleven missed a limit, and six of those were faults of detection that no fixed file had reached:

- The first verdict on a cable threw away the evidence against its other direction, which then had no haste. Bit errors both
  ways left one direction in use for good.
- A 5% loss of full packets takes some small probes too, and passed for a slight loss of all sizes.
- Lasting drops hid a lossy link. One drop in 32 is now reported as a possible fault.

Eight of the 48 still miss. Two are rings whose chunks take no longer than a hop, and so wait for latency. Four have buffers of a
sixth to two thirds of a round trip, and drop 1 to 4% of their packets once links fail (1.34 to 1.58). Charging those drops to the
paths' weights changed nothing; pacing every window is the next thing to try. One took 5.7 ms to find bit errors at 100 Gb/s,
and one, with four paths and four faults on one leaf, took 1.33.

## A spine that comes back

`sim-herd` still took 1.12, and no gain moved it by more than 0.013. A trace showed one leaf's uplinks full to the end:
its spine had woken after 1.5 ms, and then sat out the 5 ms of probation that are meant for flapping cables. Eight cables
do not flap together, so such a spine now needs only its clean probes, the first time. That gave 1.08 to 1.10 on six
seeds. The soak's fabrics have too few leaves to meet this rule, so only `health_test` and the judge cover it.

**A wrong guess.** We thought that small probes were free. At a quarter of a link there are 90 in a microsecond, and
they were the largest cost that remained.
