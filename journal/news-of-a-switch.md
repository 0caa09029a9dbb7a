# News of a switch

> **The two drivers.** A dead spine, a dead plane and a stalled leaf, each as one event.

**The problem.** A dead spine was 18 million notices on 16,384 hosts. A plane that healed was a verdict from every host to every host, and an entry in every table for each. Full queues and long path checks were cut in silence.

| event | chosen | not chosen, and why (reasoned, not measured) |
|---|---|---|
| a spine or leaf dies | Its news takes the same relays, which gather it into notices of 50 states. | One state for the switch: it would blame cables that nobody has tested. |
| a plane dies | A port's verdict goes to eight leaves first. If four refuse it, the host keeps it to itself, and its recovery too. | Digests of failures alone: a stale one would spread to all before it met its mend. |
| a leaf stalls | A result names the leaf if most of its hosts' cables were failed at once. Hosts withdraw their verdicts when the probes come home. | No verdict: a host cannot tell a stalled leaf from its own dead cable. |

`tests/unit/sim/news_test.cc` holds a dead spine on 64 leaves to under 150 notices of all kinds for each host, where relaying alone took 256. After a plane of 12 hosts has healed, their tables hold 24 entries in place of 288.
A leaf that stalls until 21 ms has its cables back by 23, in place of 52. None of this has been run on 16,384 hosts, or across machines.

**What failed.** Answers to loss reports gave a withheld state away, and digests then spread it. A list of the probes in flight could not recognize those that a long stall had held, so the prober goes by their times of sending.
Fixed relays made one seed miss the 5 ms when a third of all notices are lost, since a comparison takes three packets. The first comparisons after a change now carry it.

**What is left.** A table still has two entries for each cable of a dead spine. A fabric of up to eight racks withholds nothing, so the soak never meets that rule.
A starved leaf that *drops* packets still gets its hosts' cables called lossy in `weft status`.
