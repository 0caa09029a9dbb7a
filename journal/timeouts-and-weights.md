# A timeout means that nothing advances

> **Collectives and clients.** Idle hosts subscribe to their peers' progress, and files yield to training in both directions.

**The problem.** An all-to-all timed out on a healthy fabric. One host was also sending twelve files,
so its group had a thirteenth of its link; its peers finished with everybody else, heard nothing from it
for ten seconds, and blamed it. Operations queued behind others failed in the same way. Each operation
counted only the bytes that moved for it on its own host.

## Whose progress counts

Not the whole group's: a barrier that one rank never calls would then wait for as long as any two ranks
kept sending. What counts is the operation itself, on any host that it waits for, and those before it
in its queue. That is a finite amount of work, so nothing can hang.

How does a host learn of progress elsewhere? We argued three ways, and built the third.

- *A host that advances tells its group.* In a step that lasts seconds, 2,048 hosts would send four
  million packets each quarter of a timeout, with nothing wrong.
- *Idle hosts poll, and answers carry an age.* Each hop can add a polling interval to the age, so a
  chain of more than six waiting hosts fails, and a ring is a chain of 2,047. Hosts that wait in a
  circle could also pass one age round for ever, since it would not grow in flight.
- *Idle hosts ask, and stay subscribed.* News is pushed down the chain as it comes. An answer is a time
  on the asker's clock, reckoned as if the query had taken no time, so it can only be too early and a
  circle runs down. A replayed answer names an old time, and does nothing. A step that keeps moving
  sends none of this.

The price is precision: a host may know of progress up to an eighth of its timeout late.

## Weights

Turns used to go round the operations, so twelve files took twelve thirteenths of a link. They now go
round the groups by weight (at first by deficit round robin; [soak.md](soak.md#the-last-fourteen-seeds) says why no longer), and all files together are one group of weight 1 against 16.

That mends only the sender's link. Files that arrive from several hosts meet the training step in the
leaf's queue, where windows bring all senders to equal rates. So the receiver tells each lighter stream
a share of its link. A fixed share would hold files to a seventeenth beside a job that only runs
barriers. The share is therefore all that is left after twice what the heavier streams use, and never
less than its weight's due. Leaving them only what they use would freeze any split once it had arisen.

Bytes that four files moved while a group moved 100, at 20 Mb/s (`tests/system/test_api_progress.py`):

| the files | at `fcc8199` | now |
|---|---|---|
| leave the group's sender | 399 | 8 |
| reach the group's receiver | 378 | 17 |

Links between switches are not weighted. Files that cross a full uplink get a sender's usual share.

## A weight must not fail a group

A share is divided among a weight's streams. With weights of 256 and 1, each of 200 light streams was due one
packet in 17 s at 100 Mb/s, and their group timed out on a healthy fabric. The sender's own turns did the same.

| option | why not, or why |
|---|---|
| Count waiting for a turn as progress | A stream whose packets are all lost also waits for its next turn, and would never time out. |
| Serve a queue's operations in order | A small message would wait behind a large one, and many files or groups would still starve. |
| Every stalled stream sends eight packets in a timeout | 100 streams with a timeout of 2 s would take two thirds of a 20 Mb/s link, whatever their weight. |
| **Only the first operation of each queue does** | Its progress already counts for those behind it, and it is real progress, so the timeout keeps its meaning. |

This uses [the turn that a starved operation gets](timeouts-without-cause.md). A query from a peer with a shorter timeout
earns one too. Each file is a queue of its own, so on a slow link a thousand files do get more than their weight.

The test found a second fault. A stream that had been told to wait 40 s went on waiting after the heavy group had
finished, and the test took 34 s instead of 9. The share is now kept for each destination and weight, and the wait is worked out
from the latest.
