# An all-reduce whose owners change slice by slice

> **Collectives and clients.** The order of summation stays fixed, and each host decides for its own blocks who sums and who spreads them. There is no leader, and no call is aborted. Only the simulator can choose it so far.

## The problem

`auto` plans by the states of cables. A host that is late, paused, short of processor time or busy with other traffic keeps its share, and four slices of scratch then stop everybody: 1.8 to 2.4 of the ideal.
A change of plan aborts the call on every host, and changes the order of summation, and so the bits. On 2,048 real hosts one rack lost most of its cores, and its row ended the first stage after 18 s where the median took 7.

## The design

The grid is that of `auto-fixed`: rows of m hosts, a tensor cut into slices, and one **block** of each slice for each host of a row, which is its **home**. A block brings two **duties**:

| duty | the work | loads the worker's |
|---|---|---|
| sum | take the block from every host of the row, and reduce it in the row's order | incoming link, with m - 1 blocks |
| spread | send the block's result to every host of the row | outgoing link, likewise |

Between the two, the row's partial goes through the home's column exactly as in `auto-fixed`. That stage is about 2/m of a host's load, and is planned once.

**The home alone decides who does each duty:** itself, or a **deputy**. Its deputies are the nearest 16 hosts of its row, and the nearest 8 of its column.
So one mechanism serves a slow host and a slow rack. A deputy returns the partial to the home, and is sent the result that it is to spread, unless it has that from its own column.

**Decisions are a log with one writer.** A record of 32 bytes names the workers of the next few blocks, and says how many bytes its writer has left to receive and to send. It goes to the writer's row and deputies by an ordinary stream, lies in scratch, and is saved by an ordinary word of progress.

**Each pair of a home and a worker has its own streams and scratch,** which are opened at first use and only ever grow. What a stream holds therefore follows from one log, and logs can be applied in any interleaving.

**A home hands a duty over when it has more left to do than a deputy,** in the direction that this duty loads. That needs no rate, no clock and no verdict on anybody: a host that has been slow for whatever reason has more left. Once it has caught up, it keeps its blocks again.
It draws the deputy at random, by how far each leads. A sum is decided two or three slices ahead of the operands that the home has sent. Spreading is decided as far ahead of the results, which may be much later.

**The transport knows only that a schedule grows** (`transport/growth.h`). After each event it lets the plan add ranges to the ends of streams, and opens a stream when it gets its first. No packet has changed.

### Invariants

| | why it holds |
|---|---|
| Each input counts exactly once | A duty has one decider, and a decision is saved before it is sent or acted on, and is never revoked. A sum has one term for each host of the row |
| The bits are those of a call with no fault | Rows, terms, their order and their forms do not depend on the worker |
| No deadlock | A sum waits only for inputs, and for earlier sums of the same home and worker. Partials land without a gate. Columns wait for partials, and spreading for columns. A home decides a sum at the latest when its previous partial is there, and a spreading when its previous result is, and what it has kept has mostly been delivered |
| Scratch is bounded | 64 MiB of rings for a host's own blocks, as much for all its homes' together, and about 4/m of the tensor for the partials that it makes for them. No deputy gets over four times an even share of one home's sums |
| A restart loses only what was not saved | The new daemon applies the saved records again, which gives the same ranges at the same offsets, and then resumes each stream as any call does |
| A late leader | There is none. A silent host holds up the decisions on its own blocks, which is 1/m of one row's sums. When it runs again it reads its deputies' records, and hands over |

### Designs that were thought through, and not built

- **A leader for each row.** The leader may be the late host, so it needs an election, and agreement on what the old one had decided, across restarts.
- **Anybody may claim an overdue block.** With a fixed order this is safe without agreement, since two owners make the same bits. But the loser of a race may need operands from hosts that have finished, so streams would need holes.
  And it gains little: every byte of the result needs the silent host's input, and the step ends only when that host has the result. Taking its blocks without asking would save the row 1/m of a tensor each.
  For the same reason **a block that has been assigned is never assigned again**. What a silent host holds is bounded by the two or three slices of lookahead, and its spreading is decided apart from its sums.
- **One log for each worker,** which would need only two more streams for a pair of hosts, however many homes. It takes a further hop for each decision, and a foreign row would have to follow the logs of all its deputies.

## The check

`weft soak --sliced` draws hosts and racks that are late, paused, starved and slow by turns, with up to ten restarts and the usual faults. In half of its calls scratch holds only a few slots, and in half hosts hand over with little or no reason.
A new checker runs each inexact call again in a second simulation with no fault, and compares the bits. With `auto` in place of the sliced plan, 4 seeds of 100 fail it. It also catches a deputy that swaps two terms, which is now a planted bug.
A unit test shows that the bits are also those of `auto-fixed`, on rows of unequal length.

Of 2,500 fresh seeds, none had a wrong answer or hung. One broke another promise: in seed 102062 a host that has just been starved calls its own sound cable lossy. That has not been traced.
The soak's other modes, such as planes, lanes and bursts, do not draw the sliced plan yet.

## Measured

Simulated on 256 hosts, with 25 MB and one seed. Each figure is a step's time over its ideal. The first six cases have one plane of 400 Gb/s, and the rest four of 200 Gb/s.

| | `auto` | sliced | the limit |
|---|---|---|---|
| healthy | 1.070 | 1.077 | |
| one host is a whole step late, which counts as 1.0 | 2.124 | **1.742** | 1.65 |
| one pauses for half a step | 1.775 | **1.542** | 1.3 |
| one receives a checkpoint; the next step | 1.922; 1.400 | **1.410**; 1.404 | 1.3 |
| one is frozen half of the time, for up to 5 us; a whole rack's hosts are | 2.062; 2.123 | **1.464; 1.727** | 1.3 |
| all are late by up to a step: the group's first step; its next two | 1.068; 1.081, 1.089 | 1.132; **0.956, 0.965** | 1.1 |
| healthy, on four planes | 1.102 | 1.112 | |
| a leaf dies; the next step | 1.355; 1.173 | 1.372; 1.376 | 1.28 |
| a port dies; the next step | 1.314; 1.141 | 1.374; 1.301 | 1.22 |

**It wins wherever a host is late or slow, loses where a cable is, and keeps none of the limits yet.** No result was wrong. The records add 4% to the data packets, and under 1% to the time.

## What failed on the way

| tried | result |
|---|---|
| Deputies only in the column, which saves relaying the result | Late host 1.70 to 1.88, skewed hosts 1.18 to 1.38, though the next row explains much of that. Each handover opens streams and windows with a whole foreign row. And when a column's results are late, all its hosts have the same backlog, and nobody to give it to |
| Choosing the deputy with least left | Skewed hosts took 1.37: all homes chose the same ones, which then sent 1.5 times an even share. Drawing by lead, and counting what other homes have given, made that 1.03. Wider margins, 3 duties in the row and 9 outside it instead of 2 and 5, gave 0.90 to 0.96, but cost the late host and the dead leaf 0.03 to 0.06 |
| Records and relayed partials at the columns' priority | They waited behind all that had been summed for the late host, which kept five sums before it heard from any deputy. They now go first, and an unsent record carries the newest amounts |
| Deciding to spread by the results alone | After a stall they come all at once, and the home kept all of them. It now also waits for what it has kept to leave |

## What stands in the way

In the order in which to take them:

1. **A relieved host still carries 1 + 3/m of a tensor,** for its column and the relays. Its port was full from its arrival to the end, so with m = 16 the late host cannot beat about 1.65, nor the paused one 1.3. Partials should go from the deputy straight to the column, and reducing a column's piece should be a third duty.
2. **Windows collapse after a pause.** Packets that waited in the frozen host are taken for a queue, and it then receives almost nothing for 140 us. Ignoring delays for three round trips after a silence, or all delays over eight full buffers, took the paused host from about 1.55 to 1.39. That would change `auto` too, so it was left out.
3. **Nothing is known beforehand.** Each call finds a slow cable anew, by falling some duties behind. And while a dead port stalls everybody, nobody is ahead. What a host has left should be divided by the rate that it knows its cables to have, or that it measured in the last call.
4. **A group's first call sends nothing until all first receivers have accepted it,** so nobody sums ahead in it.
5. **For the daemon:** more lanes, each with a log of its own; ranks that copy while the call runs, whose tracker reads the whole schedule at the start; ranks that give up (`Requesters`); hosts with no plane in common; and a workspace with room for the scratch and the words of progress.
6. **Cost by peers.** All streams that a host might use are reserved, about 1,000 each way for m = 16, though few are opened. They could be numbered at first use. Each record is a packet to every partner, and could ride on acknowledgements.
   A stream that grows is also most of what one needs to last from call to call: it stays open while idle, and its two ends may learn of a range at different times.
7. **Lookahead is 64 MiB.** A larger tensor's operands could wait in the part of the output that has no result yet.
