# Three timeouts without cause, and two hangs that were none

> **Placing packets.** Fair turns at the link can starve a group of a window; and two hangs that were the checker's.

**The problem.** Of 200,000 soak seeds from 420,000,001, at `8f8b5cc`, three failed an operation that should have gone on, and
two were reported as hangs. Each was traced with `weft soak --replay SEED --packets`.

**A group starved of a window (420015175).** A host's link is shared among groups by turns, and an operation that cannot send
keeps its place in line. That is fair for the link, but not for a window. Group A had work for two hosts, and spent each of its
turns on the one whose window was open. Group B had work only for the other, so it always stood first when that window opened.
A's send of ten packets got none in 77 round trips, and timed out.

| option | why not, or why |
|---|---|
| Offer every 16th packet to the operation that has waited longest | A window opens seldom, and is taken again before the 16th offer. |
| A queue of senders at each destination's window | The uplinks' window and the pacer can starve an operation in the same way, and would each need one too. |
| **An operation that has got nowhere for an eighth of its timeout goes first, for one packet** | It is asked first whenever anything opens, whatever it waits for. Nothing changes until an operation has stalled. |

**Progress that nobody passed on (420017407, 420052469).** An idle host asks its peers eight times in a timeout whether they
advance. A peer passed on what it later *heard*, and its finishing, but not its own bytes: those waited for the next query.
So progress in the last eighth of a timeout was missed. Every advance now goes through the same report as hearsay does, which
already limits how often an asker is told.

**The two hangs were the checker's (420037181, 420130125).** *Nothing hangs* samples each operation's progress 64 times in the
plan's timeout, and an operation that has ended can no longer be sampled. So it missed the bytes that ended one.

| seed | the checker saw progress last at | a task of the group succeeded at | timeout | it objected at | the task ended at |
|---|---|---|---|---|---|
| 420037181 | 100.9 | 118.3 | 154 | 265.8 | 267.9 |
| 420130125 | 81.3 | 94.2 | 84 | 176.2 | 176.4 |

Times are in round trips, and the last column is from the unchanged protocol. Both tasks ended within their timeout of the last
progress. The checker now counts a success as progress. We first looked for a circle of hosts that kept each other alive, and
there was none.

**The checker of reaction** excused every host that had not been told of a failure if any host or leaf had had any fault since,
for the rest of the run. A planted bug, a host that sends before it has caught up, could therefore not be caught. Now only faults on
the host's own leaf or the witness's count, and only for 500 round trips, which is the promised 5 ms. A host that starts when all
others know has no excuse in its first ten round trips. The first attempt asked that only of hosts with a sound neighbour, and still
missed the bug in 10,000 seeds: a neighbour's answer comes sooner than the handshake that precedes data. The bug is back, and
about one seed in 1,100 catches it.
