# The fabric remembers, and the controller asks

> **State and trust.** The fabric remembers, and the controller asks.

Switches have since left this protocol, and hosts no longer compute paths: see [paths-as-data](paths-as-data.md).

## The problem

A controller may come back with an old or empty disk, and so may a host while the controller is
down. Neither may forget a member or a drain, and an older version must never be installed. And
2,048 hosts that join one by one must not each cause a message to all the others.

## What we chose

**Every node keeps the shared part of the path set** (members and drains: 256 bytes and 4 for each
drain at 2,048 hosts). The controller's own record is then just one copy among 2,145, and a restart,
a takeover and a wake from a pause share one piece of code: call everyone, merge, take a new epoch.
Merging needs no majority, since members only join and the drains carry the version of their last
change. So there is a rule for a node that answers late, and no wait for one that is dead.

**A host with an empty disk asks a neighbour.** The options were:

| option | why not, or why |
|---|---|
| wait for the controller | its transfers would stall for as long as the controller is down |
| a provisional plan with everyone a member and nothing drained | it would send on a link that an operator was told is safe to unplug |
| the bulletin from any node, and the order of paths computed locally | chosen: it costs one round trip, and gives the very set that the host had |

A host asks even when it has a saved set, because it cannot tell an old disk from a good one. Our
first version used the saved set as the truth after two unanswered hellos. The soak then found a
host refusing a peer that had joined since (55e4545): an unconfirmed set now refuses nobody.

**The controller calls; nodes do not report.** With heartbeats, the load on a restarted controller
is set by the nodes, every node needs a timer, and the simulator pays for them. With calls, a settled
fabric with telemetry off exchanges no message at all (a test asserts it), and the serial number in
each call is the defence against replays.

## What joining costs

2,048 hosts and 96 switches start 1 ms apart, in simulated time with the timing of real processes
(`node_test --gtest_filter='*ACrowd*'`, at fa97fa6):

| | messages | bytes |
|---|---|---|
| a new version for every join (the batch set to zero in `LeaderTerm::publish`) | 85,622 | 14.1 MB |
| joins in batches | 68,614 | 11.2 MB |
| a restart of the controller with an empty disk | 8,576 | 1.4 MB |

We expected batching to be what avoids the four million messages of telling everyone of every join.
It is not: calls are paced and each carries the newest version, so versions overtake each other
before they are sent. Batching saves a fifth, and stays mainly because each version is a synced write.

## On real processes

`bench/controller.py size build/weft scenarios/run-crowd.toml`: 2,048 idle hosts and 96 switches on
one machine of 32 cores (AMD EPYC), three runs at 358ab58.

| | measured | limit |
|---|---|---|
| controller's cores, gathering telemetry | 0.005, 0.010, 0.008 | 1 |
| with a page and Prometheus each asking once a second | 0.025, 0.028, 0.026 | 1 |
| from its start until all hosts hold the new epoch | 0.37, 0.40, 0.36 s | 2 s |
| the same with an empty disk | 0.38, 0.42, 0.40 s | 2 s |
| CPU to bring all hosts in | 0.62, 1.29, 1.44 s | |
| memory | 43 MB | |
| `weft status`, which asks every node | 0.15 to 0.16 s | |
| `weft undrain`, confirmed by every host | 0.14 to 0.19 s | |

`weft drain` took 5.3 s there, of which 5 are its wait for queues to empty at 4 Mb/s.

## What breaks first at 16,384 hosts (on paper)

1. **The 2 s for a restart.** It is two calls to each node, 50 us apart: 1.7 s of pacing alone, on a
   core that would by then be busy checking a plan for each host. Leaves would have to pass the
   bulletin on to their hosts, which they already hold it for.
2. **One packet for a bulletin.** The members alone are 2 KB, so calls would be IP fragments on an
   ordinary network. 8,192 hosts still fit, which a test checks. Runs of members would mend it.
3. **Freshness.** At 256 hosts a second, a host's figures would be a minute old. `weft status` asks
   afresh, but the page and the metrics would lag.
4. **Plans** grow as leaves times spines for each host: 16 KB at 512 by 32, and 270 MB in all when
   the whole fabric starts. A plan is a function of the shape today, so a seed could stand for it.

CPU and memory in steady state do not: the calls each second are capped, and only digests are kept.
