# Verdicts when labels, clocks and luck are against the prober

> **Placing packets.** Path checks that believed lossy paths, verdicts that waited twice or for ever, probes that cost more than the loss, and seven seeds of the soak.

After [the rewrite](one-state-for-each-link.md), three kinds of miss were left in failure detection. Each row below adds one
mechanism to the row above, so the row above is its measurement switched off. All figures are simulated.

## One surviving path each way

`Health.OneSurvivingPathEachWayIsEnoughWhateverTheLabels` leaves a leaf one sound path each way among fifteen that lose 97%.
A transfer must end within 1 ms. It did so with the test's seed, but not with many others.

| | seeds that miss |
|---|---|
| A path check believes each path that one packet has crossed. Among fifteen, one does in a third of the checks. | 24 of 60 |
| Paths that have passed two checks in a row are preferred. | 14 of 60 |
| A host whose only working path is labelled failed sends its table of links down it. The other leaf had heard no verdict, and still trusted a lossy path. | 11 of 200 |
| A change of labels, which voids proofs, ends the growing pause between checks. | 8 of 200 |
| Unanswered loss reports take that path too, so that the prober learns of the second direction. | 1 of 200 |

We did not let a proven path outrank one that is labelled sound. A paused peer or one unlucky packet would then put data on a failed link.

## Slow links with an allowance for stalls

With the settings that `weft init` writes for `run-four-faults`, a dead link took 228 ms to find. The verdict waited seven
round trips for late probes, and then the whole `stall_allowance`. Both waits are for the same probes, so it now takes the longer, and 143 ms.

Evidence aged by the measured round trip, while probes were given up by the configured one. Where the guess was far too long, losses were
stale before the verdict was due, and a dead link was never found. Both now use the longer of the two.

For 40 links that lose 2%, at 250 Mb/s:

| | median | worst |
|---|---|---|
| before | 480 ms | 1,390 ms |
| Light loss needs 8 detours to lose, not 16. Small probes may save up their budget. | 310 ms | 1,350 ms |
| Small probes go on through a lucky run while their detours lose. | 310 ms | 460 ms |

A loss of 2% spares 256 probes in a row once in 170 gaps, and a verdict needs a dozen gaps. The prober then took the loss for
bit errors and changed to full-size probes, of which it can afford a twentieth as many. Saving up is for hosts that wake once a
millisecond: they could spend only 0.5 ms of budget at each wake. The simulator's hosts have no tick, so that gain is reckoned, not measured.
The aim of 250 ms is missed, since 34 ms go on giving a probe up and 79 ms on waiting for late ones.

## Probes that cost more than the loss

A host that probes in a hurry gives up a quarter of its link, and a collective waits for that host. In `sim-faint-loss` the links lose
0.3%, which is no failure, yet one lost full-size probe was enough for that hurry. The promise is in milliseconds, so a fast link can keep it
with a smaller share. Until a loss is known to be heavy, a busy host now sends one full-size probe in 5 us. One or two lost packets, which most often were only late, buy only a routine check.

| | seeds over 1.3 | median | the same if only large packets are lost |
|---|---|---|---|
| before | 11 of 60 | 1.26 | 1.46 |
| now | 3 of 60 | 1.24 | 1.21 |

An eighth of the link at every rate did about as well here, but then 6 of 216 drawn worlds, on slow links, found a loss too late.
Slowing small probes too, or those of idle hosts, starved probations (27 seeds of 64,000) and took 8.6 ms over a loss of 1%.

## Seeds of the soak

| seed | cause | cure |
|---|---|---|
| 420127549 | After a paused switch the prober waited so long for late probes that its evidence was stale by then, for ever. | Evidence stays fresh for that much longer. |
| 54770 | A pause of the prober, under 1 ms but longer than a verdict waits, swallowed late probes on the only sound detour. | Such a pause makes it forget its counts. |
| 148, with `--disputes` | Every detour was dead or gray, so a sound direction was blamed while the other was on probation. | The probation's own clean loop clears it. |
| 700082590 | Two hosts' trains waited only for the budget, kept in step, and each saw half the rate. | Each train costs a random extra. |
| 17166 | Two losses on a gray detour completed the evidence that a flap had left 400 round trips before. | A long clean run halves a detour's count. |
| 43787 | A timeout said that the host's own cable had failed, but gave the peer as its culprit. | It gives the host. |
| 37747 | On a cable that carried 14 packets in a timeout, an acknowledgement of new data waited behind loss reports and other data. | It shares data's turns, a reference no longer uses one up, and a host behind a backlog suspects no link. |

## What is left

- **Bit errors at 25 Gb/s.** Only full-size probes see them, and the second direction of such a cable takes over 5 ms one time in nine.
  That is most of the drawn worlds that miss for a link's sake, about one in a hundred.
- **The rival policies and the switch poller still ship.** The lab's processes choose a policy by its name in the fabric's file, which `src/config`
  checks. Moving 280 lines out would need a registry in the core that the lab fills at start-up, and `greedy` needs the controller's relay of loads.
  The poller is part of the leader's term, and is off unless switches answer.

## News that met other dead links

**The problem.** In `run-half-down`, four uplinks of one leaf are dead from the start. At `8ea4dcc`, data went onto one for 38 to 44 ms after its verdict in three runs of six, against the promised 5.
The judge does not check that figure in this scenario, so we saw it only by reading every column. The defect was old, but data used to have left those links before the verdict came.

**The cause.** A verdict went to each leaf by two spines. The first of four verdicts picks them among seven, of which three are dead, so both copies are lost for one leaf in seven.
That leaf is told again only after a probe's longest return, which is 38 ms on those processes.

| option | why not, or why |
|---|---|
| Repeat sooner | A confirmation takes a round trip, which on processes is already more than 5 ms. |
| Use every path at once | 2,016 packets for each verdict at full size, and half a second of a link in the crowd. |
| **Use four spines** | Four links may fail together, and one of them is the news itself. So one copy always arrives, for twice the few packets. |

With four copies the worst of three runs was 3.7 ms, in turn with three of the old code whose worst was 43.9. The first 256 drawn worlds did not change in their share: 253 keep every promise.

## A fault that begins on a cable already under watch

**The problem.** After that change `wider/sim-all-to-all` failed: a link that corrupts 2% was named gray, and not failed in the 0.7 ms that the run has left. On seeds 20 to 59 the code before the change
missed it 9 times too, so the file's own seed had merely been lucky.

**The cause.** Another link's losses had put this cable under watch a millisecond earlier. Its 700 clean probes from then made the first real losses look mild. And its one burst of cheap small probes, which
the first few reports buy, had been spent on nothing.

| seeds 20 to 59 | not failed in time | of those, named gray |
|---|---|---|
| before | 13 | 11 |
| never gray while lost data says that the loss is heavy | 5 | 2 |
| a gray verdict needs 700 probes since the loss was last heavy | 6 | 0 |
| **that, and a second burst when the loss first becomes heavy** | 1 | 1 |

The first attempt fails whenever traffic dips, since lost data is measured against all that the link could carry. To repeat a row, run `weft sim scenarios/wider/sim-all-to-all.toml --seed N`.
