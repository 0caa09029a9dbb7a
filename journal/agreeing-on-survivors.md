# Agreeing on the survivors

> **Collectives and clients.** One decree of Paxos, with waits counted in rounds and no refusals. What a walk of all states can and cannot see, how a host runs it, and its soak.

**The problem.** A dead host ends a job. To go on, the others must agree on who is left, without the controller, and no
partition, pause or second death may give two answers. `src/core/membership/` is that agreement: one decree of Paxos,
passive. Its value is the list of lost hosts, the least step that a survivor holds, and any newcomers.

## Where it departs from plain Paxos, and why

These were decided by argument. Each has a test in `tests/unit/membership/agreement_test.cc`; the rejected sides were not built.

| choice | instead of | because |
|---|---|---|
| Waits are counted in the proposer's rounds | its clock | A proposer that was frozen would wake, find the grace over, and leave out sound hosts. |
| Rounds count only while a majority answers | from the ballot's start | When a three-way partition heals, whoever answered just after the majority would be left out. |
| A low ballot gets no refusal | a refusal, and a higher ballot | Two proposers that cannot hear each other would take turns for ever, and each turn starts the grace again. |
| A proposer says whether it hears a majority | any message as a heartbeat | One that can send but not receive would hold all others back. |
| Member i takes over after 3 + log2(i) periods | i periods | A dead first rack of 128 costs 11 periods, not 128. The 128 rivals ask in rising order, so they meet each other first and all but one stop. |
| Only the first promise and its question are padded | every message | That is enough to leave out a host with a wrong MTU. A padded round to 16,384 hosts takes 0.7 ms at 800 Gb/s, and there are three. |

**A wrong guess.** A proposer that learnt of another's decision just stopped, since its followers would ask in their turn. But a minority
that is cut off for a second runs through so many ballots that its members wait dozens of times as long. It now passes the decision on.

## What a review found

No second successor and no minority, but four faults of progress. On 1,000 random networks, in each of which one member reaches a calling majority
and any other direction may be cut, 158 had no decision after 50 timeouts. Now none has; of 3,000 the slowest takes 37.

| fault | mend |
|---|---|
| A host that had promised a dead proposer's higher ballot kept silent, and was left out | It answers "wait" until it takes over |
| A proposer whose majority needed hosts that never call held its followers back for ever | Late hosts no longer count in what it tells them |
| Two rivals without a majority took turns, and each turn put off a later member that had one | A wait grows with the member's own ballots, without limit: with the square root of an outage |
| Rivals that hear each other one way only interrupted each other in step: 15 of 300 networks, even after 1,500 timeouts | The wait is drawn. Drawing it from the square of that range was too slow after an outage of 1 s |

The new answers took the walk below from 16 s to 443 s. It now forgets each "wait" whose ballot has ended, and takes 25 s. Its table is from before the review.

## Figures

On the tests' model (5 us one way, senders at 800 Gb/s, no switches and no time to compute), 16,384 hosts agree on a lost rank within 1 ms, in five messages a host.
With the first 128 silent and a grace of 2 ms, they take under 13 ms. Neither is a figure of the simulator.

## The walk of all states

`every_order_test.cc` runs the real class. Any message that was ever sent may arrive at any time, so loss, repeats and reordering are unbounded. Timers and faults are bounded:

| hosts | timers | restarts | lost ranks | states | successors reached, of all possible |
|---|---|---|---|---|---|
| 2 | 3 | 2 | 1 | 300,787 | 2 of 2 |
| 3 | 3 | 0 | 0 | 695,954 | 4 of 4 |
| 3 | 1 | 1 | 1 | 494,870 | 4 of 4 |
| 4 | 1 | 0 | 0 | 16,181 | 7 of 8 |
| 5 | 0 | 0 | 2 | 46,795 | 11 of 16 |

With four or five hosts these bounds reach no history in which a rival decides without the first member; 5,000 random histories of up to nine hosts do.
Leaving out the news of a decision, and merging all hosts that have decided, cut the states by 3 to 70 times.

Of five bugs planted by editing the source or the walk, it found three at once: a forgotten vote, an accepted value that is ignored, and a wrong majority.
It did not find the other two in 100 s: taking the first accepted value and not the latest, and answering a ballot below the promise. Each has a direct test now.

## From the agreement to a host

Decided by argument, unless a figure is given. Each has a test in `tests/unit/membership/`.

| choice | instead of | because |
|---|---|---|
| One digest of the whole roll in each message | the sender's incarnation | Eight bytes cover a host's every rank, and the receiver's too. A successor's roll follows from the decision, so it can vote before its roll call. That is why a newcomer's incarnation is in the value, and not only its host |
| A successor in pieces, gathered by its hash | compressing it | Half of 16,384 hosts, at random, take 2 KB in any code. Pieces from different repeats and senders add up, so nothing needs acknowledging |
| Questions go through the transport's outboxes, 32 at a time | a queue of their own | They get its choice of planes, its path checks and its tenants' shares |
| The blamed host gets a sixteenth of the timeout, any other silent one all of it | one grace for all | A short one drops a host that is only restarting during the vote. A long one doubles the cost of the usual loss. The blame is a guess, so it only shortens a wait |
| The blamed host is left out if nobody else is, and `least_held` equals the parent's | if the group failed before its first success | The roll call or a small bucket may succeed in every successor, while the large one fails for ever |
| Newcomers join only if all stayers name the same list | the proposer's list | A rank that only meant to shrink must not find strangers in its group |
| The daemon of a rank that dies after its promise fails the successor | the successor's timeout | Nobody misses a rank that never joins. It needs a successor's id that does not depend on the value |
| A late caller answers the last question again | waiting for the next round | Ranks never call together, and a round is 10 ms on real hosts |

**What only a large run showed.** Ranks leave the old group as soon as they know its successor, and that stopped their host's proposer after 80 of 512 announcements.
The others learnt 2.6 ms later, through a storm of ballots. At 2,048 hosts, a step that lost two took 34.3 ms. Groups of 16 and 128 never showed it.

16,384 simulated hosts with two ports agree on a dead rank in 781 us, of which the padded round takes about 690.

## The soak

`weft soak --elastic` runs `make_step`, `Lineage` and the daemon's sessions themselves. Those block, so each rank has a fiber, and `Client::wait` yields in place of sleeping.
A vote is some milliseconds among seconds, so each fault waits for a drawn kind of message. One seed in five cuts off each proposer as it sends *accept* or *decided*, lets the last one back, and restarts the voters or kills their ranks.
A seed takes 0.3 s. The first to catch each planted bug:

| a forgotten promise | any half is a majority | no barrier | a successor waits for a dead rank | no wait for silent hosts | gone hosts not counted |
|---|---|---|---|---|---|
| 2 | 2 | 16 | 35 | 89 | 151 |

## Restarts and admissions

| what was seen | mend | instead of |
|---|---|---|
| **A step had two outcomes, and one was summed with a newcomer's next step.** An earlier call had fixed a stayer's `held`, so the stayers counted steps from that and the newcomer from 0 | A successor with newcomers counts from 0 | the count in the invitation, which is more to carry and gains nothing |
| A step after an admission that had timed out everywhere excluded every rank | A step stands only if the least `held` equals its number | |
| H61: each new proposer, and each brief loss of the majority, began the wait again | A prepare names who has given no promise, and for how many rounds a ready majority has waited. Each host saves that with its vote, in the room of the proposal | one count for all, which drops a host that is only restarting; counting while a majority merely answers, which would drop the slowest callers after an earlier call had timed out |
| H60: no restarted daemon answered for a grandparent | Each rank keeps 31 digests of older votes, and their askers hear that they are out | every decision, at 2 KB each; a generation in each message and invitation, which has no limit but reaches into every driver |
| H62: a restarted daemon was silent about a group whose only rank had gone | It answers "gone" from the table of memberships | |

## Left open

- W60: a lost root failed a step only on the ranks that had not yet moved on, in 6 of 40 losses of rank 0 in a loop of broadcasts. They now make an empty step before they return, so the others get a mismatch.
  That missed a root that was the last rank. A rank that had moved on refused its number at once, fell a step behind, and got the others' second broadcast as its third. It now makes the empty step too.
- A dead leaf costs two timeouts, since only one of its hosts is blamed. The proposer would need to know for how long each has been silent.
- What a new proposer inherits caps the wait at the timeout. A shorter grace or unreachable timeout still begins again with each proposer.
- `sim-survivors` ran whole at `65348d06`, and kept its limits: a p75 of 1.149 against 1.2, and a longest step of 25 ms against 45. It misses its aim of 1.12. It took 5,637 s of a busy processor.
- A lost *decided* is not repeated, so that host waits its turn to propose: up to 18 rounds.
- A vote on real daemons has not been timed beyond some dozens of hosts. Rounds allow 10 us a member, which is a guess.
