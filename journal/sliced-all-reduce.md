# An all-reduce whose owners change slice by slice

> **Collectives and clients.** The order of summation stays fixed, and each host decides for its own blocks who sums and who spreads them. There is no leader, and no call is aborted. It is [the usual plan of `auto` on large racks](slices-beside-reliefs.md). Below, `auto` stands for the fixed plan with reliefs, and `sliced` for this one.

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

**The home alone decides who does each duty:** itself, or a **deputy**. Its deputies are the nearest 16 hosts of its row, and the nearest 8 of its column. Rows of over 128 have fewer, and a row under half as long as the home's gives none.
So one mechanism serves a slow host and a slow rack. A deputy returns the partial to the home, and is sent the result that it is to spread, unless it has that from its own column.

**Decisions are a log with one writer.** A record of 40 bytes names the workers of the next few blocks. It also says how much its writer has left to receive and to send, how much it has sent, and what its cables are known to carry. It goes to the writer's row and deputies by an ordinary stream, lies in scratch, and is saved by an ordinary word of progress.

**Each pair of a home and a worker has its own streams and scratch,** which are opened at first use and only ever grow. What a stream holds therefore follows from one log, and logs can be applied in any interleaving.

**A home hands a duty over when it would finish after its deputies,** in the direction that this duty loads. That is what it has left, times their pace over its own, less what they have left.
The pace is the ratio of their known cables, or of what they have lately sent if that is greater. It needs no clock and no verdict on anybody, and a host that has caught up keeps its blocks again.
It goes by the mean of the deputies in its row, and by that of the others, and takes them in turns that follow their leads. A sum is decided two or three slices ahead of the operands that the home has sent. Spreading is decided as far ahead of the results, which may be much later.

**Each lane is an all-reduce of its own slices,** with its own logs, streams, scratch and decisions, so lanes share nothing. After a restart the first lane applies the saved records of all, before it hands them their slices: it must know which were complete.

**Ranks that copy while the call runs** cannot be told beforehand which stream will read or write a part of their tensor. But each byte of the result is written once, and that byte of the input has then been used. So the tracker counts only those writes, for both.

**Two hosts with no plane in common** keep their places, and a third forwards for them. On 8 hosts the next steps took 1.45 and 1.51, where `auto` makes one of them a guest and takes 1.16.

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

`--with-slices` then brings the plan into every other mode, from a random stream of its own, so no seed of those has changed. It converts the all-reduces and half of the other calls, slices even the smallest, and adds up to three restarts soon after a group begins.
In the modes that count them, about a quarter as many parts are resumed by a new daemon as are begun. `--clients` and `--elastic` run it through the library and the daemon's sessions, with ranks that give up.

| it found | why |
|---|---|
| Wrong answers, in most seeds of `--clients` and `--elastic`, before any release or user had the algorithm | The library reuses a workspace, and the words of progress of growing streams were never cleared. The simulator's own applications always get fresh memory |
| Three timeouts that seemed early | In two the checker was wrong: it knew a stream's length only from the start, and so took a closed log for one that a host still waited for. It is now told of each change, and so is the checker of participation, which had not seen the deputies' streams at all. The third, seed 1390 of `--planes`, is open |

Of over 12,000 fresh seeds since the first of these was mended, 4,500 of them on the final plan, none had a wrong answer or hung. Besides those timeouts, five broke promises about blame, detection and calls that are not sliced, and have not been traced.
With starved hosts, 4 of 125 sent too much after their work had ended, as do 3 of the same seeds without slices. [The list](../tests/open_bugs/failing_seeds.txt) has those that still failed when they were last replayed.

## Measured

Simulated on 256 hosts, with 25 MB and each file's own seed. Each figure is a step's time over its ideal. The first six cases have one plane of 400 Gb/s, and the rest four of 200 Gb/s.
"At first" is the plan that went only by what was left. The figures for `auto` on one plane are of that time too.

| | `auto` | at first | sliced | the limit |
|---|---|---|---|---|
| healthy | 1.070 | 1.077 | 1.077 | |
| one host is a whole step late, which counts as 1.0 | 2.124 | 1.742 | 1.721 | 1.65 |
| one pauses for half a step | 1.775 | 1.542 | 1.409 | 1.3 |
| one receives a checkpoint; the next step | 1.922; 1.400 | 1.410; 1.404 | 1.338; 1.281 | 1.3 |
| that checkpoint itself | | | 2.352 | 2.2 |
| all are late by up to a step: the group's first step; its next two | 1.068; 1.081, 1.089 | 1.132; 0.956, 0.965 | **1.098; 0.913, 0.987** | 1.1 |
| healthy, on four planes | 1.102 | 1.112 | 1.115 | |
| a leaf dies; the next step | 1.355; 1.164 | 1.372; 1.376 | 1.338; 1.186 | 1.28 |
| a port dies; the next step | 1.314; 1.132 | 1.374; 1.301 | **1.153; 1.170** | 1.22 |
| many peers, on 512 hosts | 1.091 | | 1.112 | 1.095 |
| full uplinks, on 1,024 hosts | | | **1.181** | 1.22 |

**It wins in every step in which something goes wrong, but for a group's first, and keeps three limits of these eight.** On two fresh seeds the dying port kept its limit (1.189, 1.179), and skewed hosts missed theirs in the first step (1.106, 1.102). It loses 0.01 to 0.02 if all is well, and 0.02 to 0.04 beside a cable that has long been dead.
With 9 racks of 32 at 250 Mb/s, 96 MiB, and one rack frozen for two thirds of the time, `auto` took 3.10 and the sliced plan 1.97. That rack's share of the columns allows 1.7.

On real processes, `weft run` had 6 racks of 8 hosts at 200 Mb/s, 16 MiB and three steps, on eight cores of a busy machine. The two algorithms ran in turn, three times each:

| | `auto` | sliced |
|---|---|---|
| a step with no fault, after the first | 1.04 to 1.05 | 1.05 |
| one host pauses for half a step | 1.52 | 1.38 to 1.40 |
| one rack's hosts are frozen for two thirds of the time, for up to 200 ms: the first step | 3.47 to 3.49 | 2.97 to 3.49 |
| the next two | 3.04 to 3.14 | 2.39 to 2.72 |

Only the first plan has run on 2,048 real hosts. Its results there were right.

## What failed on the way

| tried | result |
|---|---|
| Deputies only in the column, which saves relaying the result | Late host 1.70 to 1.88, skewed hosts 1.18 to 1.38, though the next row explains much of that. Each handover opens streams and windows with a whole foreign row. And when a column's results are late, all its hosts have the same backlog, and nobody to give it to |
| Choosing the deputy with least left | Skewed hosts took 1.37: all homes chose the same ones, which then sent 1.5 times an even share. Drawing by lead, and counting what other homes have given, made that 1.03. Wider margins, 3 duties in the row and 9 outside it instead of 2 and 5, gave 0.90 to 0.96, but cost the late host and the dead leaf 0.03 to 0.06 |
| Records and relayed partials at the columns' priority | They waited behind all that had been summed for the late host, which kept five sums before it heard from any deputy. They now go first, and an unsent record carries the newest amounts |
| Deciding to spread by the results alone | After a stall they come all at once, and the home kept all of them. It now also waits for what it has kept to leave |
| Going only by what is left | A rack at three quarters of the rate falls behind so slowly that half of the call is over first. And a lead cannot exceed the 64 MiB of lookahead, which was 8 of the 16 slices at full size, where 9 were needed to leave the row: on 2,048 real hosts it took 16.1 s against `auto`'s 15.1. The pace took the step after a dead leaf from 1.38 to 1.23, and that after a dead port from 1.30 to 1.19 (on 256 hosts before, and 144 after) |
| A pace for each direction | Skewed hosts took 2.26. A row that waits for a late host receives little, seemed slow, and gave its sums to other rows, where they waited for the same host. Having given them away, it received still less. The pace of sending alone, and no sum abroad unless the home is behind in sending too, made that 1.11 |
| Believing a pace below 1 | Deputies that wait for a late home seem slow, so it kept its last blocks |
| Believing any difference of 5% | Healthy hosts handed over in their first slices, and 32 of them took 1.10 to 1.17. Ignoring 0.6 of a duty besides gave the 1.086 of never handing over |
| Handing sums over whenever sending is behind | The checkpoint gained 0.06, and skewed hosts lost 0.06 to 0.28 |
| One margin to begin and to go on | A slow rack stopped four duties short of level. With two duties to begin in the row, three abroad and half of one to go on, the steps in which a port and a leaf die went from 1.28 and 1.35 to 1.23 and 1.31 |
| Drawing deputies at random | One of 15 got five of twenty sums, more than its window to the home could carry, and those partials held up the rest for 140 us |
| Deciding 2.5 slices ahead whatever their length | On 144 hosts, 1.7 took the paused host from 1.43 to 1.39 and the dying port from 1.21 to 1.17. But 32 healthy hosts, whose slices last about one latency, went from 1.08 to 1.10. It is now 1.5 and the latency |
| 64 slices of six packets a block | The paused host took 1.37 and the late one 1.71, but a healthy step on four planes 1.14 instead of 1.11 |
| Not asking what a host knows of its cables | The step after a dead leaf took 1.24 instead of 1.17 on 144 hosts. That was measured together with taking deputies in turn |
| A record for every other slice | With blocks of four packets, records were 15% of the data packets on real processes. One now decides as many slices as make 24 packets of data for each partner |

## What stands in the way

In the order in which to take them:

1. **A relieved host still carries 1 + 3/m of a tensor,** for its column and the relays. With m = 16, the late host's port is full from its arrival to the end, and it cannot beat about 1.65, nor the paused one 1.33.
   Sending partials from a deputy straight to the column would need each log to reach the whole column, and streams for each of its homes and their workers. So would making a column's piece a third duty, which saves only 1/m.
2. **A host that wakes decides by old reports,** and keeps about five more duties. Its peers' records wait behind windows that have collapsed, since the simulated adapter has no clock, and packets that waited in the frozen host are taken for a queue. Daemons on sockets have the kernel's timestamps.
   Ignoring such delays once gained 0.15. It changes every call's windows, and is still left out.
3. **Small calls, and two hosts,** go as by `auto-fixed`, which fails if two hosts have no plane in common. Before epochs can go, every call must be allowed to forward.
4. **A group's first call sends nothing until all first receivers have accepted it,** so nobody sums ahead in it.
5. **Cost by peers.** All streams that a host might use are reserved: about 1,600 each way for m = 32, on each lane, and each lane also holds empty ones for all the others'. The plan is made again for every call, since it has state. Streams could be numbered at first use, if that order were saved.
6. **Lookahead is 64 MiB,** in at least eight slices for each lane. A larger tensor's operands could wait in the part of the output that has no result yet.
