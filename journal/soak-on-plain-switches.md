# The soak on plain switches

> **Proof.** Why one seed in 700 failed once hosts did everything: replays taken for delay, probes that starved probes, and single lost queries.

**The problem.** With switches that only forward, 55 of the first 40,000 seeds failed. None gave a wrong answer.
Most were timeouts without a cause. We had put them down to slow host cables, since nearly every such seed has one.
That was a wrong guess: a slow cable is only how the soak makes a group with a short timeout, of 60 to 100 round trips.

## What each class was

| symptom, and a seed | mechanism | mend |
|---|---|---|
| timeout, 8620 | Replayed packets passed for round trips of 4 to 7 times the true one and queues of 10 to 38 round trips. With all in flight lost, nothing corrected them. | A second copy moves no window, and an echo counts only if it is newer than the last. |
| timeout, 132158 | A pause at the receiver left the same stale delay, and lost packets held a shared window. | No allowance for a queue exceeds two buffers, or a sixteenth of the timeout. |
| timeout, 12004357 | The lab gave background traffic its share of the nominal rate: seven times what a degraded cable carried. | The model multiplies shares, as the ideal does. See [replaced-tests](replaced-tests.md). |
| timeout, 8324 | A peer's survey of small packets proved a path with a wrong MTU. | Each host pads its own half. |
| timeout, 28028 | On a slow link a scout is due at every turn, and took it. Notices did the same to the whole transport. | Measuring uses up no turn. A round trip of notices is a burst. |
| timeout, 227512 | Reads of a source doubled until one outlasted the timeout. | They grow only while they are quick. |
| wrong host named, 101497, 77933 | Queries and warnings were sent once, so two lost packets made a culprit. | Queries are repeated, and answered with the warning. |
| wrong host named, 197590, 17036 | A host that was paused, or cut off behind a slow link, found all its peers silent. | It measures its own timers, and misses an echo once that has left. |
| early timeout, 127565 | News of progress is dated early by a query's trip, which included its wait for a slow link. | Queries are dated as they leave. |
| link still out, 1546, 3496 | Strict priority among tests, and one window that a dead cable's probes filled. | Every fourth probe is shared out, and each test has its part of the window. |
| link still out, 48790; sound link blamed, 47790, 5563 | Late probes did not undo what they had caused. | They resume a probation, are remembered for longer, and each direction waits for them. |
| wrong MTU missed, 7353 | The control had lost hundreds in the prober's own outage, and the cable had to lose four times that. | The test starts afresh. |
| sound link blamed, 3093964 | Four hosts' control packets filled their one uplink's priority queue. | Losses among probes that come through a full queue do not count. |
| sound link called slow, 34897 | Duplicates spread a train. | Their time is taken off. |
| saved file in doubt, 103552 | With the newer of a journal's two files removed, the older said "checked". The old design had this too. | The outcome goes into both. |
| no fabric, 12017069 | The simulator's patience left out the stall allowance. | See [replaced-tests](replaced-tests.md). |

The replays, the bound on allowances, the lab's model and the survey took those 55 failures to 14.
To find the rarer timeouts we ran only the fifth of the seeds that have a short timeout.

## What we tried and dropped

- Bounding every wait by the timeout, the round trip included. It cured no more than bounding the queues' part.
- Letting two sources of background traffic share a switch's link by turns. A test rightly wants them to add up and overflow it.
- A planted bug that lets a restarted host send before it has caught up. No checker sees it in 4,000 seeds, since
  *reaction* excuses a host that was down after the verdict. `gossip_test` covers it.

## What is left

Seed 37747, below, has since been mended: a timeout now counts from when the last acknowledgement of new data left.
We first taught the checkers to excuse it, and a second reading showed that they had been right. Sending the query
first did not work either, since it took the place of the one acknowledgement that kept the peer alive.

Before that, one of seeds 1 to 64,000 failed, and 4 of 100,000 fresh ones from 30,000,001, against 138 in 100,000 before.
[The soak's page](../docs/limits.md) lists those four, which we have not traced. We know of these:

- **A cable slowed several times over.** In 37747 three faults leave 0.4% of it, or five packets in a timeout, and in
  169167 two. No protocol can finish there, but the checkers allow no timeout. We did not loosen them.
- **A disk that is slow beside the timeout.** In 117878 one sync of a backlog outlasts it, and in 190214 and 242651 a file
  seems to wait behind other files' reads.
- **A dead path that is not yet labelled** is preferred to a lossy one, until its prober has decided (177710).

## Timeouts among a million fresh seeds

Of a million seeds from 900,000,001, 44 broke *completion*. Thirteen were files and 31 were collectives. No checker was changed.
To trace them we printed, at each timeout, the suspects, when each peer had last answered a query, and the warnings heard.

| seeds | mechanism | mend |
|---|---|---|
| 9, such as 900662536 | A second fault came late in the wait. Suspects were taken in the order of the streams, so the later victim was named, or a host that had just been cut off named itself. | A peer that answered through half of the stall goes to the back of the list, and yields to the warnings. |
| 5, such as 900710875 | A host was out of touch until the last tenth of its timeout. It then started the operation, heard nobody, and had no time left to miss its echo. | It names itself if it started in the second half and has heard nothing since. |
| 3, such as 900642318 | Warnings against oneself were ignored. So a host that had lost its memory, or could not send, named the peer that waited for it. | A peer that answers no query, and names this host, is believed. |
| 2, such as 900136077 | Old answers from peers that were no longer asked made a host think that it had lost touch, and prefer hearsay to what it saw. | Only its own echo, or a late silence, says so. |
| 1, 900314247 | Two hosts named each other, and a third believed the wrong one. | The third's own warning decides between them. |
| 1, 900912215 | A peer came from another queue at the last moment, and was taken for deaf. | One that answers opens is not deaf. |
| 3, such as 900570553 | The one path in use was dead, and its prober slow. One packet went down it over a hundred times while spares were sound. | A stream that has stood still for a sixteenth of its timeout sends its repeats by the spares too. |
| 2 files, such as 900312056 | A sender that had been cut off forgot it during a pause, or once it had been back for a quarter of the timeout. | It counts from its last offer, and remembers an outage of half the timeout. |

The first row was no rarity of the soak. In a ring of three hosts with two faults, `Faults.ATimeoutNamesTheHostThatFellSilentFirst`,
the old code named the wrong host in 3 of 12 cases, and the right one only at second hand in 3 more.

We then ran those of 300,000 more seeds, from 920,000,001, that have an outage or a short timeout: a fifth of them. Five broke *completion*, and three of those named the
wrong host. In 920007755 two hosts named each other. In 920140564 one lost echo made a host name itself, though another had named the same peer. In 920195405 a
host that had just come back in touch named the peer that it waited for. All three are mended. The other two are files, and seem to have waited for their receiver's disk.

The same fifth of another 300,000, from 930,000,001, gave eight, of which five named the wrong host. Three of those were the fault of the new rules: a deaf peer
names everybody and was believed (930220751, 930262177), and a host that others could not hear blamed a peer (930263887). So a peer is now believed only if it answers opens
or this host has had no echo, and a host that others name does not excuse itself. In 930024962 hearsay about a late peer outweighed a dead one, so such peers now go behind the
others. 930289372, whose hearsay is wrong, is left.

On the final rules we ran only 13,773 such seeds, out of about 68,000 from 940,000,001. Two broke *completion*: a file, and 940052530, where a host whose link is both choked and
dead names a peer. So timeouts still fail 15 to 30 seeds in a million, against 44 before, and each run has found a new way to name the wrong host.

We tried and dropped two rules. That a host whose control packets are backlogged names itself was wrong when its peer was really down (900982492).
That any host which starts late names itself was wrong when it had heard its echo since (56305). We also first sent a packet by
the spares after five losses, but that would touch congested runs, which the wait of a sixteenth of a timeout does not.

**Of the first 31 collectives, six still time out.** The other files have causes of their own, in the file service.

- In 900111578, 900314795, 900364895 and 900617498 several faults leave a host's cable 0.2 to 2.5% of its rate, with a timeout of 60 to 80 round trips.
- In 900965394 the only sound path is labelled lossy and the dead one is not yet labelled. Data must not go over a failed link, so it waits for the verdict.
- In 900197734 three of four spines are dead for one host, which is on a slow cable and is late to find the fourth. It passes now, but we have not shown why.
- In 900885394 a leaf is down for 48% of the timeout, just under the half that excuses one, and a slow link uses up the rest.
- 900016124 now gets past its timeout, and breaks *just blame* later.
