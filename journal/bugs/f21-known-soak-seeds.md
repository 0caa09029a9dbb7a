# F21: soak seeds that were known to fail

> **Bugs of 9d21989: the transport.** Opens and challenges waited behind other packets, a full priority queue failed a sound link, and two errors named the wrong host.

**How it showed.** The soak found these seeds, and the review of 9d21989 found that CI did not run them. Eleven of fourteen failed on 0.3.0. Times below are in round trips.

## Mended

| seed | cause | fix | test |
|---|---|---|---|
| 900617498, and [a second reader's](h4-many-operations-swamp-a-daemon.md) | On a choked link an open waited behind every older control packet. | The opens of a starved operation that is first in its queue get every other turn. | `ChokedLink.LetsTheOpenOf...` |
| 900314795 | A restarted host's challenge waited behind its notices, and meanwhile it believed nothing of that peer. | Challenges go first, as responses did. | `ChokedLink.CarriesAChallenge...` |
| 900314795, 900111578 | The answer to an open was lost, and the choked sender's next open was 20 to 40 round trips away. | At a roll call, a receiver answers again if its sender has not shown that it heard. | `ChokedLink.NeedNotCarry...` |
| 960022530 | A host's leaf came back five round trips before the timeout. Some peers had answered by then, and it blamed one that had not. | A host that was cut off until the last eighth of its timeout names itself, unless others name that peer too. | `DarkLink.*` |
| 812022625 | A change of plan erased the group's warnings. A mute host then took one new warning against a peer for proof. | Warnings outlast a change of plan. | the seed |
| 812023162, 900016124 | Control packets overflowed a priority queue: of a slow cable, and of a leaf's only uplink while 14 hosts stalled. The lost probes failed the link. | While every loss has been beside a full queue, it takes 32 in a row to fail a link. | `OverflowingCableTest.*` |

These seeds, but for 900111578, are in the unit tests, with 930289372 and 940052530, which already passed. 900314795 and 900617498 have little to spare: their cables keep 1.6% of their rate.

**Cost.** One more acknowledgement at each roll call for a stream whose sender is silent before its first packet. A lossy link is not failed while its priority queue never empties. No format changes.

**Wrong guess.** The rule about full queues first left blackholes out. 900016124 then lost twelve probes in a row to the overflow, and called the link blackholed.

## Fresh seeds

Of 32,000 seeds from 1,700,000,000, over all draws, three failed, and all three do on 0.3.0. Each error named the wrong host. Two are mended, and are tests:

- In 1700000573 a restarted host could start only just before its timeout. It had heard a warning meanwhile, so it did not count as out of touch, and blamed the slowest peer to answer. It now does count.
- In 1700000152, with three lanes, a mute host blamed a peer that had been paused. It waited two round trips for its echo, and the pause seems to have lengthened those. If a peer names it too, it now waits an eighth of the timeout.

## Still open

`tests/open_bugs/known_soak_seeds.py` runs these.

**Several faults multiply on one cable.** A data packet of these seeds takes 390 B on the link, or 650 B in 169167, an open about 260 B, and a notice 140 B.

| seed | share of the rate | bytes in a round trip | bytes before the timeout | what happens |
|---|---|---|---|---|
| 900111578 | 2.5% | 156 | 7,900 after a restart | Three groups share them. The send's one data packet takes a path that is dead and not yet labelled. |
| 169167 | 0.63%, then 0.16% | 65, then 16 | 2,700 | Two groups share them, and 14 packets leave in all. |
| 900364895 | 0.16% | 14.5 | 780 after a restart | A response, an open and one data packet would take over 800, and three peers wait. |

So in the last no data packet can leave in time. That does not prove that no protocol could pass, since an acknowledgement of data is progress too. In the other two a host could pass if it knew
which peer is about to give up, and sent nothing else. The mends above were tried on all three, and are not enough.

**A peer's ranks make the call over a timeout late,** in 900885394 and 960000642. They keep two operations in flight, and those crawl over a slow cable, in other queues of the group. The error truly says that this host has sent
nothing. But the checker allows no timeout in the first, and in the second only one that names a host that has lost power. To count progress in other queues would let a call that is never made
be awaited for ever, so that was not done.

A second reader judged these two by the promises, and left the checker as it is.

- **In 900885394 the system keeps its word, and the checker lacks a cause.** host3 begins a receive at 61.6 and gives up at 129.6. host4's rank has not called the send by then, and the error names host4.
  [The API](../../docs/api.md) says that a timeout must cover a rank's lateness, and that each pair's sends are a queue of their own. But the rank is late because its earlier calls were slow, through a dead leaf and then a slow cable.
  To excuse every late rank would also excuse those that Weft itself holds up needlessly, and no replacement that is as strict was found.
- **In 960000642 the checker is right.** A timeout is fair, but host0 lost its ranks' memory at 71.8, and has been answering again since 82. At 210.4 the error names host6, which is only slow, and tells the user to check its ranks.
  A lost host must be named. Its loss also keeps the all-reduce, one of each rank's two calls in flight, from ever ending. That is [mended](#a-lost-host-behind-a-late-rank).

No count of progress can pass 900885394. Until 129.6, the run is the same as one in which host4's rank never makes the call, and there *nothing hangs* demands the timeout that *completion* forbids here.
Only another order of host0's packets could have made the rank come sooner, and nothing tells Weft which call a rank will make next.

**900965394** has one sound path, which is labelled lossy, and a dead one that is not yet labelled. A search may take a failed path after 192 round trips, and the timeout is 69.
By reading, to take it sooner would break *reaction*, so only an earlier verdict would do. That was not tried.

**6805 of `--mixed`,** which the soak found and which fails on 0.3.2 too, breaks *healing*. leaf3>spine1 is sound again, but its reverse loses 30%, so only detours can clear it. Some of those cross
a dead spine, and some a link that loses 10%. It was not traced further.

**A second tester** made one of three hosts deaf, mute, paused, dead and late, on processes, and the errors blamed the same host as in 0.3.0. But if its cable drops only large packets, and the host that gives up first
does not wait for it directly, both releases name the sound host in between. That is mended [below](#four-wrong-culprits).
**Seed 38184,** which the soak's tier met after these mends: a deaf host accused its peer, which believed it because it had once answered an open, though it knew that the accuser's cable was blackholed.
Such a host is no longer believed (`Soak.BelievesNoAccusationByAHostWhoseCableHasFailed`). Only the host that an error names changes.
The first guess, that the peer believed it for want of an echo, was wrong.

**A second tester** tried that on processes. A deaf host, a mute one and one with a wrong MTU are named as in 0.3.0. But a cable that loses 10% counted as cut off too, though it carries everything in the end.
So if host0 skipped a send that host1 waited for, and host1's cable was lossy, the error named host1, where 0.3.0 named host0. Now only a host whose cable is *blackholed* is doubted (`test_a_host_with_a_lossy_cable_is_believed`).
Both releases still named the lossy host if host0's cable dropped all large packets.

## Four wrong culprits

The soak found the last of these, and a second tester the others. All are mended.

| how it showed | cause | fix | test |
|---|---|---|---|
| Behind a wrong MTU, a host that merely waited was named. | The host with that cable answers everything, so nobody had a suspect, and the error took the first peer. | A sender whose data stays outstanding, to a peer that answers, names the host at whose end the cable is blackholed. It warns the group, and tells that host whenever it asks. | `Faults.ATimeoutNamesTheHostBehindAWrongMtu` |
| A lossy cable was named in place of one with a wrong MTU. | That too, and in one run of five the second cable had no verdict: the lossy one passed for the cause of every loss. | At each roll call, a stalled stream has the other host cable probed if one is lossy. | `Faults.ALossyCableDoesNotHideAWrongMtuAtTheOtherEnd` |
| In one run of twenty, a lossy host named itself for a peer's skipped send. | One lost echo made it take itself for cut off. | A host that hears no peer repeats its warning to itself, until it counts as cut off. | `LossyLink.IsNotBlamedForOneLostEcho` |
| In 1700008949 a daemon that was restarted twice named itself, although its peer had lost power. | The timeout ran out during the second restart, and what the daemon had learnt was lost with it. | The lost peer is kept with the last progress, in the ranks' memory, until there is new progress. | the seed |

On processes, the two cases with a lossy cable named the wrong host in 10 of 80 runs with the first fix alone, and in none of 96 with all.
Only those runs show the need for the probes: the second test's case names the lossy cable without any fix, but passes with the first fix alone. No simulated case was found that does not.

**Cost.** A few small packets and probes in a stall. An operation uses a word of its slot that only questions and files did. No format changes. A host of 0.3.1 understands the new warning, but gives none.

**What failed.** Reporting the stall as a *loss* made the verdict later, and 27 runs of 48 wrong: several losses buy a thousand small probes before any large one. It is reported as a delay.

**Not covered.** A timeout that runs out before probes have convicted the cable, which takes about a second at 40 Mb/s, still names the first peer awaited.

**A third tester** found two wrong reasons that the mends of 0.3.2 brought or made likelier. Both are mended in 0.3.3, at no cost and with no format changed.

| how it showed | cause | fix | test |
|---|---|---|---|
| A timeout under a daemon that kept restarting called a rank lost that had come back. | A lost peer was remembered until the next progress, and not only until it returned. | It is forgotten, also by the calls queued behind, once the peer answers a query or accepts a stream. | `Restarts.DoNotKeepAPeerLostThatHasComeBack` |
| A cable that had healed was named in place of the sender's own with a wrong MTU: 5 runs of 5, and 2 of 5 in 0.3.1. | If both cables were held to be blackholed, the peer's was named. | The later verdict is the culprit, and the message names the other host too. | `Faults.ATimeoutNamesTheLaterOfTwoCablesWithAWrongMtu` |

A rank that comes back while this host's daemon is never up for long enough to ask is still called lost: that is the last that anybody here has heard.

**Seed 812023162 failed again** after a change to steering. Its host's cable is slow and has a shallow buffer, and its priority queue was full before the first probe, so no probe was quicker than another.
The measured round trip had tripled meanwhile. For the host's own cable, that growth now counts as queueing during a monitor's first 200 round trips. So a lossy cable of a host can be named that much later, and an overflow that lasts longer can still be taken for loss.

## A lost host behind a late rank

**How it showed.** In the soak's seed 960000642, [above](#still-open).

**The cause.** Two hosts had long known that host0 had lost its ranks. But a host warned only once its operation had stalled, and theirs still advanced, over a slow cable.

**The fix.** A host to which a peer has denied an operation for half a timeout tells the group, stalled or not (`LostPeers`). An error that would blame a rank for not making a call still says so, but names the lost host as the culprit.
The half timeout keeps out ranks that are only reconnecting.

**The tests** are `LostPeer.*` and the seed.

**Cost.** In such a group, a small packet to each host four times in a timeout. A warning has a new fixed text, which a host of 0.3.2 takes for an ordinary symptom.
A rank that stays away for over half a timeout and then returns can be named for half a timeout more.
A second tester saw that on processes, and the late rank named again afterwards. Unequal timeouts changed nothing, and a host of 0.3.2 that was told named the lost host too.

**What failed.** To use only what the host that gives up knows itself: in this seed neither it nor the peer that it waits for sends to host0.
To end the operation a timeout after the loss was not tried, since that could fail a job whose rank is only slow to come back.

## 200,000 fresh seeds

They ran at `e9e6336`, shortly before 0.3.3: 138,000 plain, 20,000 with three lanes, 2,000 of `--survivor`, and 8,000 of each other mode in the tier. None gave a wrong answer, and 22 failed.

| broke | seeds, each after 441 |
|---|---|
| *completion*, by a needless timeout | 302686, 500773, 846455, 849085 |
| *completion*, by naming the wrong host | 305250, 505869, 817584, 821968 |
| *healing* | 204289, 600794, 600830, 601390, 701822, 729812, 866026, 867409 |
| *just blame* | 600591, 754520, 810630, 817582 |
| a limit on waiting | 759383, 502767 |

Those from 600000 to 601999 are of `--survivor`, and belong to [T18](t18-verdicts-among-many-faults.md). Only the last two were looked into, by lifting the checker's limit in a scratch build. Neither waits for ever, and both stay failures:

- **441759383** times out 78 round trips after the last progress that the checker saw, where the timeout is 65 and it allows 75. By reading, an acknowledgement that left late over a choked cable counted as progress.
- **441502767** is saved 87 round trips after the checker's limit, having waited behind other files on a slow disk that kept working.

## After one budget for probes

That, the queue's one timeout and the guard bits reshuffled the tier's seeds. These failed, none by a wrong answer. Each mend was kept narrow, so that few other runs change.

| seed | how it showed | cause | fix |
|---|---|---|---|
| 809 of `--planes` | a sound host cable was called slow | Another plane's probes kept the processor busy, so a train left at one probe for each poll, eight packets' time apart. One that leaves slowly needs no control. | With several planes, such a train counts for nothing if each probe also lay unread for a quarter of that gap. |
| 190 of `--mixed` | a sound link was called slow | Two hosts timed the same four cables in step, for ten rounds, and each saw half the rate. Their stagger moved the budget, but the trains waited for the limit on routine probes. | It moves that limit too, while several cables seem slow. |
| 1476 of `--slow-disks` | the same | Jitter spread two trains of four probes. A third only showed the need for a lead-in, but counted as a round. | It does not count. |
| 3 of `--survivor` | *reaction* | An urgent copy took a failed path that still crawled, though a drained one was sound. | It does not while there is such a path. Only the path that delivered has the exception. |

Beside data, one cable's trains also outwait their random pauses, so two hosts could keep in step there. No seed has shown it.

**Three fresh seeds** were traced before the reshuffle, and are not mended.

- In **553108850**, and **553134007** with three lanes, a daemon died before it heard that some bytes were saved. Its successor's first answer told it so, which is progress: *patience* demands that.
  But *nothing hangs* goes by the operation's total, which was still below its old peak, and saw none. With its limit lifted they time out at 130.2 and 143.1, a timeout after that answer, where it allows 101 and 131.
  In the second, *patience* forbids any timeout before 140, so no system that gets that answer could pass both. The checker should count an offset that is acknowledged for the first time.
- In **553060454** a send had announced its turn, and lost its receiver to a power cut. The records then aged by a day, and the note went to the archive, which keeps no fingerprints.
  So the send could not prove that the file under the name was older, and was refused as if it were newer. Nothing is lost, but the reason given is wrong. A mend needs larger entries in the archive, or notes that stay while a send to their name is unfinished.

## 32,000 more, from 7,000,000

Three failed. They and the three above are mended.

| seeds | cause | mend | test |
|---|---|---|---|
| 7009606, 7016875, 553060454 | A note was archived without its fingerprints while a later send was under way. | They get a second entry, filed under the name and the turn. That is 32 bytes more for each archived note, and old archives read as before. To keep the note while a send is unfinished would miss one that has only its turn, of which the receiver has no record. | `ArchivedNote.*` |
| 7025426 | An operation timed out as it was resumed, before it had senders. It seemed to wait for nobody, and blamed its own storage. | It names the suspect that the earlier daemon had kept. | the seed |
| 553108850, 553134007 | The checker was wrong. | [Replaced](../replaced-tests.md#progress-that-a-restarted-sender-hears-first). | the first seed |

**1390 of `--planes`** then broke *patience*. A host's only port ran at a tenth of its rate. The other ports kept emptying the outbox into its `PortQueue`, so the outbox never seemed backlogged, and repeats piled up.
A query and its answer took up to 79 round trips. That queue now stops growing once its oldest packet has waited for 16. The test is `PortQueue.*`.

**What failed.** To date progress by the quickest query mended that timeout, but a file then ran out its own. That is in the history, as "Date progress by how much longer a query took than the quickest".
We also guessed that probes filled the peer's receive queue. A smaller window for them changed nothing.

## Two seeds of `--elastic`

Of 10,000 fresh seeds, 73001474 and 73005882 break "a death costs no timeout". In both, two faults leave one host's cable of 100 Mb/s with 9% of its rate, and a small step then takes over the timeout of 1 s. With that check lifted, the first ends its step after 1.2 s and keeps every other promise. What fills the cable was not traced.
