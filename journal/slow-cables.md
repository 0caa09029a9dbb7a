# Not waiting for the slowest host's cable

At `8f8b5cc`, two slow cables among 512 hosts took `sim-slow-cables` from 1.05 to 2.08, and no host named them. With a
fraction f of a cable's rate left, a ring pays 1/f, and the bound for any algorithm is max(1, 1/(2f)).
[docs/slow-cables.md](../docs/slow-cables.md) says what was built. All figures here are slowdowns in simulated time, at
400 Gb/s and with one cable at half rate, unless said otherwise.

## The plan

At f = 0.5 the slow host must send and receive for the whole step, so results must flow almost from the start.
That ruled out three plans on paper.

| plan | why not |
|---|---|
| The ring, with the slow host's steps done by its neighbour | The neighbour then carries the tensor three times. |
| The ring, with those steps spread over the leaf | It keeps the ring's bits. But no result exists before one lap, 1.6 ms over 512 hosts, and the slow host then needs all of the ideal's 5.4 ms to receive them: 1.3 before headers, 1.34 with them. |
| A chain, up and back, with a slow host at each end | It moves exactly the least bytes, but takes two laps, and has only two ends. |

**The same bits under every plan** therefore cost at least 1.34 where 1.11 is possible, unless the healthy plan changes too, which a healthy fabric would pay for. So `auto`
gives up repeatability while a cable is slow, and `auto-fixed` keeps it.

**Chosen:** two levels, in slices. Rows are made equal by turning spare hosts into guests as well, since the row with the slow host sets the pace anyway, and uneven rows were
already known to cost 3 to 8% ([all-reduce-algorithms](all-reduce-algorithms.md)).

The first version had one ring for each phase, and a fixed order among a host's streams. It passed the scenario, at 1.155, and was bad nearly everywhere else:

| leaves x hosts, tensor | first version | with the three mends below |
|---|---|---|
| 4 x 32, 128 MiB | 1.14 | 1.11 |
| 4 x 4, 32 MiB | 1.19 to 1.26 | 1.12 |
| 4 x 8, 256 to 512 MiB | 1.47 | 1.07 |
| the cable at 5% | 2.79 | 1.16 |
| hosts' jitter of 5 to 20 us | 1.72 to 4.07 | 1.13 (10 us) |
| 8 x 8 on 2 spines | 1.76 | 1.16 |

- **A slow cable never looked full.** A receiver says whether its link is busy, judged by the nominal rate. So owners took the queue at a guest for the fabric's, shrank the
  window that their rings share, and reported its drops as faults. Probes then took 2.5 to 10% of every link. The receiver now judges by the rate that it has measured, and counts its senders accordingly.
  The wrong guess was the acknowledgements of many small streams, which take 1%.
- **One ring does one lap for each slice,** and a plan cannot know the true time of a hop. Eight rings now take slices in turn, and a host sends the oldest slice first.
  More rings under a fixed order of streams had gained nothing. With 10 us of jitter, one ring takes 2.28, two 1.31 and four 1.13. Halving the slices gains up to 0.03 without jitter, and then needs eight; halving them again gains nothing.
- **A ring that crosses thin uplinks** is paced down to its share after every pause. The estimate now knows that, and keeps rows to leaves.

Guests whose cables were sound still ran far ahead, and then got all the blocks of a slice back at once, which overflowed their queues. They now send at the owners' pace. A run through
a cable's slowing and healing went from 2,906 packets sent again to 536, and no longer pays 2.5% for probes during three steps afterwards.

## Agreeing on it

| option | cost |
|---|---|
| A leader decides before each operation | A round of latency for every operation, on a healthy fabric too. |
| Each operation decides for a later one | At least one more slow step, and operations in flight together must wait for one another's decisions. |
| **Each host starts by its own view, and the greatest plan wins** | Nothing when views agree. Otherwise a restart, usually within the first round trips. |

The third is safe because an all-reduce cannot end anywhere without every host. It also gives the change within a step almost for nothing.
The soak with disputed plans found three faults in the first version, 15 seeds in 44,000, and no wrong result:

- A new plan was a new request, with a new timeout, so a stalled operation could outlast its own.
- Ranks that came back under an old id drew survivors into a new plan, which failed with the wrong host's name. Hence the sponsor's word.
- A host with another plan answered "not submitted", which after an accepted stream means that its memory is lost. Hence "disputed".

## Finding the cable

Throughput cannot tell a slow cable from a busy host or a shared link. The test of cables between switches compares a train's whole spread with
that of a control loop, and a host's own cable has no control. The shortest gap in a train needs none: lateness and jitter make some gaps longer and others shorter, while a slow link makes all of them longer.
But jitter hides a cable that is slow only towards the host: with just 1 us of it, such a cable at half rate was never named, and cost 2.08.

| option for a jittery host | result |
|---|---|
| A train's whole spread, against its nominal time | Not built. A late host lengthens a train on an idle link by half of its jitter on average, so it would convict sound cables. |
| **The spread against that of a train of small probes, with small probes at both ends of each** | With 1, 5 and 20 us of jitter: 1.13, 1.18 and 1.50, where a healthy ring takes 1.05, 1.06 and 2.20. |

Running it on kernel switches showed three faults that the simulator cannot show. An adapter takes a train at once, so the time of handing over is not that of leaving, and three sound cables were named.
Four probes were too few to stand out from a shaper's bursts. And at 40 Gb/s the kernel needs three packets' time for each packet, so the
shortest gap convicted a sound cable, as it had before this change. Hence the last train of small probes, and the rule that data must agree with a verdict by spread.

At first a slow cable was tested four times in a probation, less often the slower it was. A cable that was slow half of the time then passed for healed, because the trains fell into its good spells.
One soak seed in 22,000 convicted a sound cable that repeated 60% of its packets: all 18 gaps of six short trains held a copy. A verdict now needs 36 gaps.

The meter changes nothing for drawn worlds: 215 of the first 264 kept every limit with it, and 215 without.

## What was left

- **The step in which the cable slows** takes 1.38 in `sim-slow-cables`, against 1.3 aimed at. The fault comes 1.4 ms into it, and starting again cannot beat
  (1.4 + 5.86) / 5.37 = 1.35. The ring's work until then is a half-finished sum of every block, each on another host, and the new plan has no use for those.
- **Several cables found one after another.** The slowest is found last, and by itself would be a smaller relief than the one in force, so it was never relieved in that step.
  It now joins that relief, which took five cables among 128 hosts from 2.32 to 1.22. But cables at 80%, 80% and 20% among 16 hosts went only from 2.72 to 1.78. The last plan starts
  after 0.5 ms, and yet the slowest host's cable carries little of use for another 1.8 ms. The cause is not known.
- **Lossy cables** were first counted as 15% slow from a loss of 0.5% on, by old figures for the ring. Relief then made things worse, since the ring takes only 1.07 at 0.5% and at 2% (64 hosts, 64 MiB).
