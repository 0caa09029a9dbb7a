# Finding failures from the hosts' evidence alone

> **Placing packets.** The same over switches that only forward: probes of two sizes, one test, one budget, and news from host to host.

**The problem.** [The first design](finding-silent-faults.md), last seen at `889f447`, leant on switches
that reported lost light, sent keepalives, flooded notices and marked probes. No switch on sale does
that. Its probes were also 80 bytes long, so bit errors and wrong MTUs spared them, and a test ended
before the next burst of loss. [The protocol](../docs/protocol.md#failure) describes what replaced it.

## Old against new

One seed each. The new figures include the new congestion control, so slowdowns are not this change's alone.

| | old | new |
|---|---|---|
| 2% of full packets lost or corrupted (`sim-rough-buckets`) | not blamed in 200 ms | blamed in 0.8 and 1.4 ms |
| a wrong MTU (the same) | not blamed in 200 ms | 0.4 ms |
| 2% in bursts of 20 us (`sim-gray`) | not blamed in 200 ms | 2.5 to 6.6 ms |
| 0.1% and 0.01% of full packets (the same) | not reliably named | both named, in their directions |
| cables at 10 and 25 Gb/s (`sim-crawling-links`) | slowdown 1.96, overload 4.1 ms | failed in 1.6 ms; 1.14, 0.5 ms |
| a spine dies, and another freezes (512 hosts) | blamed in 0.26 ms; 1.17 | 0.12 ms; 1.13 |
| a dark link | 0.1 ms, told by its switch | 0.1 to 0.3 ms |
| a silent fault on processes (`run-four-faults`) | 0.5 to 0.8 s | 0.25 to 0.36 s |
| the way out and the way back need different spines | 10 of 24 random rounds timed out | 0 of 15 trials of the reproducer |
| soak seeds that blame the sound direction though one loop could spare it | 37 of 8,000 | 1 of 8,000 |
| lines in `health/` and `steering/` | 3,200 | 3,600 |

The code did not shrink. Hosts now also spread the news, measure rates, name gray links and survey paths.

## Decisions

Unless figures are given, the options that lost were judged by arithmetic, and not built.

**Probes of two sizes, under one test.** Telling 1% from 0.3% takes about 600 probes on each of four
loops. At full size and 250 Mb/s that is a third of a second of the whole link, and over 3 s at a rate
that overloads nothing. Small probes cost a thirtieth as much and find every fault that ignores size,
so they go first. Full-size ones take only the cable's loop until one is lost.

**A sum that never falls below zero.** A test that acquits after some hundred clean probes always
acquits a link that loses one burst in a millisecond. So nothing acquits. Probes stop when the credit
that suspicions bought runs out, and repeated losses buy more each time.

**Detours are eliminated, not added up.** The old test summed the losses of all detours, so a fault
elsewhere convicted a sound direction. Now a detour that loses is set aside, and the probes gather on any
that is sound. The soak's strict rule for directions became its only one.

**Probes are given up early, and the verdict waits.** Waiting ten round trips for each probe would stall
the window, and on processes would cost a `stall_allowance` for each round. Now it is paid once.

**The budget, against the 1% boundary.** A link that loses just 1% of full packets needs some 7,000
full-size probes, and often misses 5 ms. We tried a budget with twice the burst and a test of 0.8% against
0.2%. Nine seeds of 24 still missed, and the worst 0.7 ms step of a 16-host ring went from 1.22 to 1.47 times
its ideal. We kept the smaller budget, and later [let lost data do half of the work](what-probes-cost.md).

**Digests travel in packets of their own.** A field in acknowledgements would reach only hosts that
have traffic, and a host that has restarted in an idle fabric must also learn that it is the prober.

## What we got wrong

The soak and the rough scenarios found each of these.

- A measured round trip that was briefly 0.7 us got three sound host cables blamed. Probes now never wait
  less than the configured one calls for.
- After a passing fault the sum needs 1,700 probes to fall, and all of them were sent in haste.
- A budget in nominal link time filled a host's cable that ran at a tenth. It now charges the time taken.
- Short trains called sound links slow: two hosts tested one cable in step, a reordered tail looked like
  spread, and a data packet can slip into a train at each hop.
- Losses of full-size probes from before their control had started convicted a cable for a host's outage.
- A flapping direction looked clean between flaps, and so had the other direction blamed.
- The haste after one burst of loss left the budget in debt, so the watch lapsed and missed the next. The
  link was then named gray, and never failed. Routine probes now have an account of their own.
- A link convicted in the midst of a burst looked dead, and passed the 5 ms probation of dead links.
  Giving all links 12 ms brought healed ones back too late, so probes now go on while a verdict waits.
- Doubts about a silent peer, repeated by every sender, filled slow cables. They are now paced.

## The soak

These were the first figures. [The causes were later traced](soak-on-plain-switches.md).

Seeds 4065546, 3065148, 3097347 and 71049972 pass, though the soak now draws other faults for them.
Of 20,000 from 12,000,001, which were not used for mending, at one time **15 failed.** None gave a wrong answer.

- Eleven are operations that time out without a cause that the checker allows (12004357 is the first), or
  whose error names the wrong node (12005502). The seven timeouts that we opened all have a slowed
  host cable. In the two that we traced, background traffic on that cable left the host no turn to send.
- In two a link is wrongly called slow or crawling (12002722, 12013483).
- In one a link is still out at the end (12012471), and in one the fabric does not come up (12017069).

After the last changes, 14 of 10,000 from 14,000,001 failed, in much the same ways: ten timeouts or wrongly
named nodes, two host cables still out at the end, one link called slow, and one fabric that did not come up.

Among the first 10,000, seed 5878 names the wrong node, and 7394 blames the sound direction of a flapping cable.
