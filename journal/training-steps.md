# Why training steps were slower than their calls

> **Collectives and clients.** Page faults, short runs, needless wakeups and copies, all hidden by a loop of one call.

**The problem.** Single calls took 0.62 of Gloo's time, but a DDP step 1.15 to 1.46, a step of experts 1.12 to 1.33, and DDP 1.07 to 1.19 of its memory.
We read each thread's CPU time, run-queue time and page faults round every step, and traced the system calls of ranks and daemons together. A loop of one call hides all of the following.

| found | mend | alone |
|---|---|---|
| DDP faulted 73,000 pages in again on each host in most steps: a step outlasts the 3 s for which pages were kept | keep them for twice a pause after which they were needed again | no faults from the fourth step on |
| it held 396 MB: two copies of its last bucket, beside six of 26 MB | a large block is lent in parts, and a large call waits for those before it | 287 MB |
| between experts' calls, runs stayed at one packet: only two pauses in 512 packets were forgiven | any lull before a batch is a pause | a call's 49 packets leave in 9 to 14 messages, not 49 |
| the progress thread woke for every slice of a call that had a waiter, and took its copies to a busy core | the waiter alone is woken | that thread's time fell from 11 ms a step to under 5 |
| a second lane for 0.8 MB doubled the daemon's time | under four stripes to all peers stay on one lane | 152 ms a step to 66 to 84; Gloo's threads take 33 |
| an all-to-all's own part was copied three times | once, straight across | not timed alone. All-to-alls of 4 MiB take 0.9 to 1.5 of Gloo's time, from up to 1.9 |

**Wrong guesses.** Polling and spinning are not the cause: one `sched_yield` lost 4.3 ms, but the budget makes that rare, and without yields nothing changed.
Lanes that are confined to cores do preempt the compute, which waited for a core for 30 to 50 ms of a step of experts. Unconfined, or in `SCHED_BATCH`, the lanes wait as long instead: 1.05 to 1.16 against 1.08 to 1.16.
A large call that waited for all before it also waited for the roll call, and so was not copied while a peer was late. It now waits only behind 4 MiB or more.

**What is left.** In three runs on a quiet machine DDP's step takes 1.05 to 1.24 of Gloo's, the experts' 1.02 to 1.13, and DDP's memory 1.06 to 1.10.
For DDP's 540 MB a host spends 830 ms of CPU in its daemon and 220 on copies, where Gloo spends 560, and two spare cores cannot hide that. Its third step still faults, and takes 1.16 to 1.34.
In single runs, lanes both unconfined and in `SCHED_BATCH` gave DDP 1.00 and 0.96, against 1.04 and 1.08. That is within the noise, but is the next thing to try.
Each of the experts' 48 calls of 1.2 MB takes about 1.5 ms, with five wakeups in a row: the daemon, its peer, the daemon again for the answer, and both for the end.
The daemon also takes the rank's core before that has copied its first slice. A call in place needs two copies of its tensor, so DDP's memory cannot reach 1.05; that would take plans which work in place.

## Lanes with one core

Four lanes on six cores left two with a single core, which they took from the compute while others were idle. The commit "Try other placements and longer polling for lanes" has the variants.
They ran side by side on 32 AMD cores, six each. The VM's host stole so much in two rounds of three that DDP did not finish there, so its column is one round of seven steps. A * marks a round with steal.

| Weft over Gloo | DDP, 2x1 | experts, 2x1 | experts, 2x2 | all-reduce of 4 MiB, 2x1 |
|---|---|---|---|---|
| confined | 1.08 | 1.09, 1.26* | 1.11* | 0.81 |
| **unconfined** | 1.00 | 1.13, 1.17* | 1.09* | 0.95 |
| unconfined, `SCHED_BATCH` | 1.01 | 1.09, 1.25* | 1.04* | 0.92 |
| confined; the daemon polls for 1.5 ms, and the waiter spins | 1.12 | 1.10, 1.25* | 1.13* | 0.81 |
| the same, unconfined | 1.00 | 1.11, 1.20* | 1.14* | 0.90 |

With the runs above, DDP has taken 0.96 to 1.01 in five unconfined runs, and 1.04 to 1.12 in four confined ones. So lanes are now confined only if each gets two cores.
That gives up [the gain of confinement](cores-for-lanes.md) where there are fewer: eight hosts of four lanes on 32 cores once went from 75 ms to 42, partly by it. Neither that nor the rows of 128 MiB were timed again.
`SCHED_BATCH` and longer polling gained nothing that shows. All variants keep a large block that follows a larger one, to spare the third step its faults; that was not timed alone.

**What bounds the experts.** Their step is 42 to 68 ms longer than Gloo's, which is about 1 ms for each of 48 large calls; the limit allows 0.5. One call, traced on an Intel VM, took 0.92 ms from the later rank's start:

| | us |
|---|---|
| to wake its daemon, plan, and answer the peer's open | 200 |
| to tag, send, read and check the data, on one thread a host | 550 |
| the last acknowledgement, and to wake the rank | 170 |

Gloo has no tags, no second process and no last acknowledgement. Placement and polling do not touch these. The trace also shows the progress thread woken twice in vain, since a call does not say that its caller will wait.
The ring of 8-byte messages took 0.65 to 1.42 in the quiet round (2x1), and up to 2.6 under steal (2x2). Each `irecv` wakes a thread to poll for its send; that is the next thing to try.

**PyTorch 2.12.** The backend had ceased to compile there, unseen: reconfiguring assigned to `rank_` and `size_`, which are constant in that version. No test in CI uses 2.12.
