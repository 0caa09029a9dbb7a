# Not waiting for the slowest host's cable

> **Collectives and clients.** Sparing a host whose cable is slow: finding it, the plan, and how hosts agree on one without a vote.

At `8f8b5cc`, two slow cables among 512 hosts took `sim-slow-cables` from 1.05 to 2.08, and no host named them. With a
fraction f of a cable's rate left, a ring pays 1/f, and the bound for any algorithm is max(1, 1/(2f)).
[docs/collectives.md](../docs/collectives.md#slow-hosts) says what was built. All figures here are slowdowns in simulated time, at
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

## Several cables, found one after another

The slowest is found last, and by itself would be a smaller relief than the one in force, so it was never relieved in that step.
It now joins that relief, which took five cables among 128 hosts from 2.32 to 1.22. But cables at 80%, 80% and 20% among 16 hosts went only from 2.72 to 1.78.

The changes of plan were not the cause. A count of what arrived at the slowest host showed that for 1.8 ms over 95% of it was that host's own probes. Its cable was slow only towards it.
The budget for probes allowed for a slow cable by timing each probe as it left, and these left on time. So they took a quarter of the nominal rate, on a cable that had a fifth, and in the
priority class. The data behind them seemed lost, and each report of loss bought more probes.

| the budget is a share of | 80%, 80%, 20% (ten seeds) | 5% towards the host, second step (four seeds) | 2% towards one of 128 hosts, first and second step |
|---|---|---|---|
| the rate at which probes leave | 1.72 to 1.83 | 1.14 to 6.88 | 164, 5.18 |
| that or the cable's marked rate, down to a seventeenth | 1.26 to 1.27 | 1.15 to 1.22 | 140, 2.78 |
| the same, with no floor under the marked rate | 1.26 to 1.27 | 1.16 to 1.19 | 140, 1.38 |
| **that or what the latest trains show** | 1.23 to 1.24 | 1.16 to 1.19 | 1.66, 1.50 |

The mark alone came too late at 2%: the flood began before the verdict, and the meter gave up the trains that waited behind it. So the first slow train now cuts the budget, and
the next may wait for a whole queue at that rate. One sound train restores the budget, so that a healed cable's probation does not slow the search for other faults.

## A cable that crawls before any train has measured it

A train is prompted by 256 packets of data, and a cable at 5% of 20 Mb/s towards its host never let so many through. After a first small call the sender began with a whole window, which queued at the leaf.
Its opens passed that queue, so it took the window for lost. The reports made the receiver probe, and the returns filled the cable until the timeout of 2 s.

| option | result on real processes, on a busy VM of 32 cores |
|---|---|
| Let late probes prompt a train | Not built. One uneven train restores the whole budget, and a busy machine makes many. |
| `ReturnMeter`: once six probes in a row return late and far apart, one of them from the leaf, pause for three times as long as they took | Data had two thirds of the cable, but much of it was copies, which are no progress. Every run still timed out. |
| That, and `CrawlWatch`: an open's answer proves no loss while a crawling last hop still delivers | 6 of 56 runs timed out, behind copies that were decided on before the first sign. |
| Both, with those repeats taken back, and two slow arrivals as a sign too | None of 32 did, and the longest gap in new data was 0.78 s. We called it mended too soon: 8 of 1,300 later runs timed out. |
| **That, and a bound on repeats that only an open has prompted,** to a 256th of the timeout at the nominal rate | None of 1,300 did, in runs side by side with those of the last row. |

The watch needs a sign, and until it has one each answer to an open may put another window of copies in the queue. The bound needs none. If the packets really were lost, the first
repeat to arrive proves it, so it costs one round trip. With the default timeout of 10 s it is 39 ms of a link, which only a slow one's window exceeds.

In the simulator, a step with a cable at 1% of 400 Gb/s used to fail, and now takes 2.47. About one soak seed in a hundred runs differently.

## A pause that outlasted its queue

`test_progress_is_heard_along_a_chain_of_waiting_hosts` timed out again, once, on two busy cores. Eight copies on each pair of cores failed in 5 of 160 runs. The product was at fault, and the test is unchanged.

We expected probes or copies, as above. But in all four captures **the sender was silent for 2.2 s with nothing in flight**, and the cable had room.
Packets are now jumbo, so the first window queues for about 7 s. That delay shrinks the window to about three packets, which are then spaced by a third of it, although the queue has gone by then.

| option | result |
|---|---|
| End a pause when the window falls idle | Not built. Windows of under a packet are idle in every pause, and all incasts would change. |
| Work the pause out again from each receipt | Not built, for the same reason. |
| **No pause lasts over a quarter of the timeout of the stream that waits** | None of 256 runs failed. In simulation, with cables at 4% and 5% and late hosts, 13 of 320 seeds timed out before, and none does. |

The bound is applied by the stream that waits, not the one that sent, since streams with different timeouts share a window. It does not let more packets be in flight. In 2,300 seeds of the soak, the totals of tasks and packets are unchanged.

**Still open.** The same captures show the host's own small probes taking up to all of the cable, for half a second at a time. Their budget is a sixteenth of the nominal rate, which is more than this cable has.
So the test takes 11 to 16 s where its bytes need 6. Simulated at 4%, with 10 ms of `host_jitter`, little but urgent copies gets through, and 1 MB timed out on one seed of four when those ceased, after a minute.

## The step in which a cable slows

It takes 1.39 in `sim-slow-cables`, against 1.3 aimed at. Of its 7.44 ms, 1.40 pass before the fault, 0.16 go on finding the cable and agreeing, and 5.88 on the new plan. The ideal is 5.37.

| option | result |
|---|---|
| Find the cable sooner | Not built. Even an instant verdict leaves 1.36. |
| Keep the ring's partial sums | Not built. A ring finishes no byte of the result in its first half, so after the fault the slow host must still receive all of it, which takes 5.37 ms and 3.2% for headers. That is 1.29 with an instant verdict and no latency at all, and 1.32 with today's verdict. |
| Run the healthy ring in pieces, and start only the unfinished ones again | This alone can beat that bound. But on 512 healthy hosts, pieces of a half, a quarter and an eighth of the tensor take 1.058, 1.069 and 1.105, where the whole takes 1.045. And this fault would still undo all of a half or a quarter. |
| Always use the sliced plan | The healthy ring's 1.045 would become up to 1.10. |

A cable slows once in days, and a step takes milliseconds. So the last two would lose far more on healthy steps than they could win, and the aim stays missed.

## What was left

- **A cable at 2% of 20 Mb/s, towards the host only,** still runs out a timeout of 2 s. A packet takes 85 ms, and other hosts' opens, queries and reports go ahead of it.
- **The trains of `SpreadMeter`** are paced by the cable's marked rate alone. They leave data a part of any cable, but a small one until it is marked.
- **Lossy cables** were first counted as 15% slow from a loss of 0.5% on, by old figures for the ring. Relief then made things worse, since the ring takes only 1.07 at 0.5% and at 2% (64 hosts, 64 MiB).
