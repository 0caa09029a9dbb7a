# How often a process wakes

> **The two drivers.** Shaping links exactly with processes that wake late, and seldom.

**The problem.** The baseline passed run-healthy, but kept 18 of 32 cores busy, spent twice Gloo's CPU on each byte, and could not
run the 2,048-host crowd at all. A profile showed no hot function of ours. The top entries were the scheduler's, and the rest was
spread thin over code that ran with cold caches. On a VM, a host's wake-up cost about 100 us when the machine was crowded, and
its packet a few. So the thing to save is wake-ups and datagrams, not instructions.

**What we do.** A node may wake once a tick on average, and can save up 32 wake-ups. A quiet node therefore wakes the moment a
packet comes, which helps a lone small all-reduce. A busy one sleeps through a tick and then handles everything at once;
[virtual time](virtual-time.md) keeps that from costing link time. The tick is chosen so that wake-ups and datagrams take about
a quarter of the machine, between 400 us and 1.5 ms plus two packets.

All figures are from an otherwise idle VM of 32 cores; [docs/data/ticks.txt](../docs/data/ticks.txt) has every run.

| run-healthy, tick (1a7f13b) | worst step of three runs | CPU-s/GB | needless resends |
|---|---|---|---|
| 400 us | 1.115, 1.213, 1.196 | 13.8 to 14.4 | 25 to 628 |
| 800 us | 1.070, 1.077, 1.110 | 9.8 to 10.3 | 2 to 9 |
| 1,200 us | 1.064, 1.056, 1.063 | 8.3 to 8.7 | 0 |

We had guessed that a longer tick would trade speed for CPU. Here it gained both: with idle cores to spare, a process that wakes
runs at once, and no spine falls so far behind that its packets look lost. The formula gives 1.3 ms for this fabric. 2.2 ms saves
another sixth of the CPU, but lengthens the round trip that every timeout and every healing follows.

For the crowd, where a packet takes 8.4 ms, the trade is real. One step took 1.221 at 25 ms (16.7 CPU-s/GB), 1.265 at 18 ms (23.9)
and 1.171 at 14 ms (26.3), one run each at 9e7c99c. The formula gave 14 ms then, and
[gives 18 ms now](the-crowd-over-plain-switches.md).

**What it costs.** Saved wake-ups do not last through a run of small all-reduces on 64 hosts: a leaf hears from 16 ports, and is soon
ticking. A 4 KiB all-reduce then takes 20 ms, against Gloo's 9 to 11, and a ring of 64 KiB takes 2.6 ms a round. Silent faults are
also named later, since probing follows the round trip: a blackhole after 543 ms, against the baseline's 282 to 372. A tick that
follows the machine's real load, and not its worst case, is the next thing to try.

**The tick is not the hop delay.** At first one number was both. A packet waits half a tick on average, so the protocol believed
in twice the real round trip, and took twice as long over every loss. `hop_delay` is now half a tick plus 600 us (cb4b5b5).
Before that commit two of three crowd runs failed, with an operation that made no progress for 10 s. It has not recurred. We did
not isolate the cause; a window that late receipts could collapse was mended in between (37d1431), and fits the symptom.

**Notices do not wait.** With a tick of 1.3 ms, three switches that each take a tick to see a notice and another to pass it on would
miss the 5 ms. A switch that sends news of a link also sends an empty datagram to its neighbour's management port, which ends
the neighbour's rest, and no node rests just after its view has changed (9e7c99c). Even with a tick of 2.2 ms, the last packet on
a dark link left 2.4 to 3.4 ms after the light went.

That was while switches relayed notices. A plain switch cannot tell a notice from an acknowledgement, so the empty datagram is gone,
and a notice waits for each busy switch's tick like any packet. A host still does not rest just after its view has changed.

**The scheduler.**

- Nodes ask Linux for short turns, so that one that wakes need not wait for another's to end. On an idle machine this changed
  nothing that we could measure (8cf6000 against 1a7f13b). It is kept for busy ones.
- With 153 nodes on 4 cores, a leaf ran for 0.8 s and waited for 10.2, while a host waited 2.5: a fair scheduler gives a leaf
  one host's share for the work of sixteen. On a crowded machine hosts now lower their own priority. Neither takes a privilege.

**Bundles against GSO.** GSO needs equal sizes, so each acknowledgement among the data ends a batch. On loopback a datagram can hold
64 KB, so several packets of any size can simply share one. A bare relay chain could not tell the two apart (GSO 10.5 to 18.9 Gb/s,
bundles 13.0 to 14.9), and one unshaped transfer barely could (2.6 to 2.7 CPU-s/GB bundled, 2.8 to 3.1 with GSO alone). Both are
kept, and they compose: packets are bundled up to the MTU, and runs of equal datagrams go through GSO. `--no-bundling` and
`--no-offload` turn each off.

**Not built.** Ticks in step across the machine, with each tier a quarter of a tick behind the last, would cut a packet's waiting from
two and a half ticks to one and a half. But all hosts would then want their cores in the same quarter. Links through shared
memory would be far cheaper, and would no longer be a test of sockets.
