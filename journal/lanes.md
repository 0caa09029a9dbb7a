# Lanes

> **The two drivers.** Several whole transports in one daemon: slicing a plan, one timeout, and a lock in place of messages.

**The problem.** One thread did all of a daemon's work, and through unshaped kernel switches an all-reduce took 2.5 times Gloo's time. A pipeline of
three threads round one protocol thread reached 1.45 (commit 75b5caf), and could go no further. [Cheaper packets](cheap-packets.md) help, but only
more cores multiply. [docs/clusters.md](../docs/clusters.md#lanes) describes the result.

## How to divide an operation

| option | verdict |
|---|---|
| K collectives, each on a Kth of the tensor | Blocks move, so the order of a sum would depend on K. |
| cut each range into K | Two ends may list one stretch as different ranges, and would cut it differently. |
| teach each algorithm about lanes | Every present and future plan would have to get it right. |
| **stripes by a byte's origin, applied to the finished schedule** | Chosen. Both ends already agree on origins, and compare a digest of them. |

The slices stay in one `Schedule`, with a lane on each stream. So storage, progress, the checkers and the executor of the unit tests needed no change,
and that executor shows equal bits for every collective, through crashes.

A stream that has no bytes in some lane carries a token there. Without it a rank's successor could be accepted on one lane by a host that its
predecessor had reached only on another, and a sum could mix their inputs. We found that by reading; no seed showed it.

## Who times out

K independent transports would time out wrongly: a lane that waits for a peer whose ranks are still in a small operation, on lane 0, hears nothing
on its own lane. So only the first lane watches the timeout, and looks at the others' slices when it has itself been idle.

## A lock, not messages

With messages to the lanes, every call into the host would become asynchronous, "the buffer is free" would need a protocol of its own, and
the soak would test none of its races. With a lock, each call is done when it returns, and the simulator runs the very same code without one. The cost is that the main thread
waits for up to one turn of a lane, a few times in each operation. The lock serves in order, since a busy lane would win an ordinary one every time.

Operations have since gone over to [commands](seams-of-the-transport.md).

## One number for the fabric

We meant each daemon to pick K from its own cores. But K decides what is in each stream, so a group would have to agree on the least, and a lane that
had been given 1/8 of the link would then leave most of it unused. So `weft init` picks it once, and hosts that differ fail clearly.

## What the soak found

Of 12,000 seeds with four lanes, 10 failed at first, none with a wrong byte.

- Eight had a host's cable at a tenth of its rate, and a short timeout. Lanes took the link packet by packet, so the first lane's answers to queries waited
  behind a data packet from each of the others. Turns now count bytes, and the first lane's control packets go ahead of them.
- A slice that was already complete when a restarted daemon started it counted as progress, and put the timeout off.
- An operation's report left out the side lanes' progress.

## What they gained

At first, less than the emulation promised. Two hosts summing 256 MiB took 246 to 301 ms
with one lane and 119 to 185 with four, where one Gloo takes 170. With one lane the daemon is always busy, and three fifths of its time are in the kernel. With four, each lane's thread was
busy for only about half of a step. None of these changed that, in steps of one run each with four lanes, against 122 to 241 ms without them:

| tried | ms |
|---|---|
| runs held at 15 packets | 130 to 209 |
| windows for three times the nominal rate | 107 to 212 |
| four times the delay of a hop | 192 to 223 |
| windows of at most 200 packets | 196 to 289 |

So neither the runs nor the size of the windows was the limit. [The lanes were waiting for each other's cores](cores-for-lanes.md).

## Restarts, again

An audit found a wrong answer. A receiver restarted with every byte saved, and a lane that was not the last to start acknowledged before success had been claimed.
A slice that resumes complete is now counted before any slice starts.
