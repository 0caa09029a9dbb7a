# The transport's seams, and commands for lanes

> **The two drivers.** One class of 85 methods became several, and the first lane posts commands to the others in place of locking them.

**The problem.** `Transport` mixed packets, timeouts and plans, so work on overload, on slices and on lanes would all have edited one class. Its header was in
`host.h`, so an edit to `sender.h` rebuilt 88 files. And the first lane locked each other lane several times in every operation, each time waiting out that lane's turn.

## The check

`tools/same_results.py` replays seeds of 16 modes of the soak on two builds, and compares every event and packet. It also compares five scenarios' results.
Of 560 runs one differed, seed 4 of `--clients --combined`. That seed also ends in three ways on the old build alone, according to malloc's settings. The cause was not traced.

## The parts

[docs/architecture.md](../docs/architecture.md#the-transports-parts) lists them. Three were planned: streams, deadlines and plans. All three send packets, set timers and look operations up,
so `Egress`, `Timers` and `OperationTable` came out too; otherwise each of the three would have needed both others. They call back through `Lifecycle`, which has three methods.
`Plans` alone compares plans. The others ask it only whether an operation is between two plans, and hand it the opens that may be of another.

## Commands

[The lock was chosen](lanes.md#a-lock-not-messages) because with messages "the buffer is free" needs a protocol, and the soak would test none of its races. The protocol is one counter.
Some commands are questions, each lane answers them in order, and whatever depends on the lanes notes how many have been asked.

| what used to be done under the lock | now |
|---|---|
| removing a slice | The completion waits until the release has been answered. Later completions wait behind it, so their order is kept. |
| counting slices that resumed complete, before any starts | The start waits for the answers, but only if some slice is empty or has all its bytes saved. Otherwise nothing is asked. |
| a look at a queue's timeout | The queue's timers are suspended until the lanes have reported. |
| "the peer has succeeded, yet owes data" | It is judged by a report that was asked for after the peer's answer came. |

Options that were dropped, by reading:

- **Judging by each lane's last report.** It is a round old. A culprit would be named a round late, and a peer's success would be taken for a mismatch.
- **Answers among the lane's other news.** A caller that catches up under the lock would then overtake answers that are still on their way. So they have a mailbox of their own.
- **A ring of fixed size.** When it is full the first lane must wait, which is what was to end. The mailbox is a list, and the operations under way bound it.

The lock remains for three things. A change of paths reads the host's table of links, of which lanes have no copy. A report, and the withdrawal of a receive, must answer at once.

## What late lanes showed

`weft soak --lane-lag 4` lets each lane obey after a random time, of up to four round trips, and checks that no lane has a slice of an operation that has completed.
At first 15 of 450 seeds failed. Both causes were in the lab, which had relied on a completion following its cause at once.

- A daemon died after it had logged a success, and before the lanes had let go. The real daemon looks such a call up when it is submitted again; the simulator's applications did not.
- The checker of patience took the first host to report a timeout for the one that had given up. With a lag it now goes by the host that the error names.

After that, 4,220 seeds of eight modes passed. With a lag of 30 round trips, 13 of 400 seeds reported a hang. A timeout waits for the lanes twice, for their reports and for the release,
and the checker allows ten round trips. All 400 passed in a trial that allowed three lags more, so none was a real hang. The checker stays as it is, and the option ends at four.

ThreadSanitizer found what the soak cannot. A lane now makes its slice while the others run, and it read the saved offsets of their streams, only to ignore them. It no longer does.

## What it cost and gained

Two hosts on kernel switches shared three cores of a busy machine, with `weft bench allreduce`. These are the median and range of nine runs, old and new in turn, in ms:

| tensor | lanes | with locks | with commands |
|---|---|---|---|
| 1 MiB | 1 | 2.21 (1.89 to 2.41) | 2.28 (1.95 to 2.47) |
| | 2 | 2.81 (2.23 to 3.09) | 2.77 (2.42 to 2.97) |
| 64 MiB | 1 | 74 (70 to 82) | 80 (65 to 86) |
| | 2 | 62 (56 to 67) | 61 (52 to 68) |

No difference stands out from the noise. Five earlier runs, under three times the load, had two lanes 5 to 11% slower with commands, and one lane between 5% faster and 12% slower.
Each outcome now waits for two wake-ups, one of a lane and one of the first. The gain should show with many busy lanes, which was not measured.

The simulator takes 1.40 s of processor time where it took 1.39, for the first 700 us of `sim-tail`. An edit to `sender.h` rebuilds five batches. With the transport's unit tests that takes 21 s on three cores, or 57 core-seconds.
