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
So one mechanism serves a slow host and a rack that has lost a leaf. A deputy returns the partial to the home. One in the home's column has the result already, and relays it to one in the home's row that is to spread it.

**Decisions are a log with one writer.** A record of 40 bytes names the workers of the next few blocks. It also says how much its writer has left to receive and to send, how much it has done of each, and what its cables are known to carry. It goes to the writer's row and deputies by an ordinary stream, lies in scratch, and is saved by an ordinary word of progress.

**Each pair of a home and a worker has its own streams and scratch,** which only ever grow. What a stream holds therefore follows from one log, and logs can be applied in any interleaving.
A deputy's streams join the schedule at their first use, or when a peer that has heard of it sooner opens one. Their ordinals follow from the grid. Their indices, which say where their progress is saved, follow from the order of use, so each lane saves that order in scratch.

**A home hands a duty over when it would finish after its deputies,** in the direction that this duty loads. That is what it has left, times their pace over its own, less what they have left.
The pace is the ratio of their known cables, or of what they have lately sent if that is greater. For sums, what they have lately received counts too, but only while the home lags in the results that reach its whole row at once. It needs no clock and no verdict on anybody, and a host that has caught up keeps its blocks again.
It goes by the mean of the deputies in its row, and by that of the others, and takes them in turns that follow their leads. A sum is decided two or three slices ahead of the operands that the home has sent. Spreading is decided as far ahead of the results, which may be much later.

**Work leaves a rack only for cables that are known to be slower,** and only so much of it as keeps the uplinks no busier than the ports. A duty in another rack puts a whole slice on the uplinks, and [what slows a whole rack may be those very uplinks](slices-on-real-machines.md).
A row whose cables are all known to be slower gives nothing to its own hosts. While a host hands over, it sends its operands, which every row waits for, before its own results.

**Where hops take 50 us or more, nodes are processes and packets are dear.** A call then has 16 slices in place of 32, a record decides three of them, a host's own rings hold 32 MiB, and a host hands over only for a lead of four duties in place of one.

**Each lane is an all-reduce of its own slices,** with its own logs, streams, scratch and decisions, so lanes share nothing. After a restart the first lane applies the saved records of all, before it hands them their slices: it must know which were complete.

**Ranks that copy while the call runs** cannot be told beforehand which stream will read or write a part of their tensor. But each byte of the result is written once, and that byte of the input has then been used. So the tracker counts only those writes, for both.

**Two hosts with no plane in common** keep their places, and a third forwards for them. On 8 hosts the next steps took 1.45 and 1.51, where `auto` makes one of them a guest and takes 1.16.

**The transport knows only that a schedule grows** (`transport/growth.h`). After each event it lets the plan add ranges to the ends of streams, and add streams, and opens a stream when it gets its first range. No packet has changed.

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
With starved hosts, 4 of 125 sent too much after their work had ended, as do 3 of the same seeds without slices. Since streams are added at first use, 3,000 more fresh seeds have had one failure, of a send, which failed before too. [The list](../tests/open_bugs/failing_seeds.txt) has those that still failed when they were last replayed.

## Measured

Simulated on 256 hosts, with 25 MB. Each figure is a step's time over its ideal. The first seven cases have one plane of 400 Gb/s, and the rest four of 200 Gb/s.
"At first" went only by what was left, and "by pace" is 9a6ff86b. Those two and `auto` are on each file's own seed. "Now" is what ships as `auto`, on that seed and then on fresh ones.

| | `auto` | at first | by pace | now | fresh seeds | the limit |
|---|---|---|---|---|---|---|
| healthy | 1.070 | 1.077 | 1.077 | 1.075 | 1.075 | |
| one host is a whole step late, which counts as 1.0 | 2.124 | 1.742 | 1.721 | 1.681 | 1.678 | 1.65 |
| one pauses for half a step | 1.775 | 1.542 | 1.409 | 1.440 | 1.440 | 1.3 |
| one receives a checkpoint | 1.922 | 1.410 | 1.338 | **1.248** | **1.261** | 1.3 |
| that checkpoint itself | | | 2.352 | 2.270 | 2.285 | 2.2 |
| one has half a processor, in freezes of 5 us | | | | 1.302 | | 1.3 |
| all are late by up to a step: the group's first step; its next two | 1.068; 1.081, 1.089 | 1.132; 0.956, 0.965 | 1.098; 0.913, 0.987 | 1.108; 0.924, 0.946 | 1.082, 1.098, 1.104 | 1.1 |
| healthy, on four planes | 1.102 | 1.112 | 1.115 | 1.111 | 1.113 | |
| a leaf dies | 1.355 | 1.372 | 1.338 | **1.225** | **1.212 to 1.256** | 1.28 |
| a port dies | 1.314 | 1.374 | 1.153 | **1.172** | **1.165** | 1.22 |
| many peers, on 512 hosts, which `auto` does not slice | 1.091 | | 1.112 | **1.091** | | 1.095 |

The fresh seeds of the checkpoint and the port were run just before the last change of the pace's two constants.
Where another cable falls to half every 0.3 to 0.7 ms, for 0.2 to 0.9, slices take 1.24 and 1.28 in two steps. The fixed plan with reliefs takes 1.63 and 1.48, and the two together, as `auto`, 1.24 and 1.61.

What each change since 9a6ff86b gained by itself. Copies with fewer racks were used for the search:

| change | case | before | after |
|---|---|---|---|
| Streams are added at first use | memory, 256 hosts with a pause | 475 MB | 302 MB |
| Work leaves a rack only for known cables, within its uplinks' room | a dead leaf, racks of 8 on 4 uplinks | 1.94 | 1.16 to 1.18 |
| A mate in the column relays a deputy's result | 64 hosts: half a processor; a late host | 1.34, 1.38; 1.707 | 1.28, 1.27; 1.695 |
| A host that hands over sends its operands first | a leaf dies, with the next two rows' changes | 1.335 | 1.272 |
| A grant goes with the next acknowledgement | acknowledgements for 100 of data; a healthy step | 33.4; 1.071 | 30.5; 1.069 |
| Sums go by what a host receives, while it lags in results | the checkpoint's step | 1.32 | 1.24 |
| A row that has lost a leaf gives its own hosts nothing | 144 hosts, three seeds | 1.26, 1.37, 1.27 | 1.25, 1.24, 1.23 |
| Its uplinks may be as busy as its ports, and not 0.8 of that | the same | 1.25, 1.24, 1.23 | 1.23, 1.21, 1.22 |
| Six slices of inputs ahead at the end | skewed hosts' first step, two seeds | 1.101, 1.103 | 1.080, 1.103 |
| A lead of one duty in the row, and not two | the same, two other seeds | 1.099, 1.103 | 1.089, 1.092 |
| Fewer records, slices and grants where packets are dear | acknowledgements for 100 of data, on 2 racks of 32 of which one is starved; the fixed plan has 19.8 | 25.5 | 22.0 |

The relay was measured together with the rule of 2bd87d8f below. The paused host lost 0.03 by the last changes to the margin and the end, which were not told apart.

On real processes, `weft run` had 2 racks of 16 hosts at 100 Mb/s, 32 MiB and three steps, on four cores of a busy machine. Three runs of the sliced plan were followed by three of the fixed one, at 9a6ff86b:

| | fixed | sliced |
|---|---|---|
| the first step | 1.06, 1.06, 1.10 | 1.08, 1.09, 1.15 |
| one host pauses for half of the second | 1.57, 1.54, 1.55 | **1.34, 1.33, 1.27** |
| the third | 1.04, 1.07, 1.07 | 1.05, 1.07, 1.07 |
| the nodes' processor time, in s | 39, 35, 37 | 33, 32, 38 |

[Real machines](slices-on-real-machines.md) have their own entry.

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
| Handing a starved rack's duties to other racks | In simulation 9 racks of 32, one of them frozen for two thirds of the time, took 1.97 against 3.10. On real machines it took twice as long as handing nothing over, and with 8 hosts on 4 uplinks a dead leaf cost 1.94 |
| Deciding no further sum while three kept ones are outstanding (2bd87d8f) | The checkpoint took 1.33 and 1.31 with it, and 1.33 and 1.29 without. Operands do arrive at first, since no results compete with them yet |
| Going by what a host receives, beside deputies that have less left | No gain. Handing over levels what is left, and so switches the rule off |
| The same beside deputies that have received more (a281c046) | The checkpoint took 1.21, but 64 skewed hosts 1.04 to 1.14 instead of 0.85. A host that has handed over receives less for that very reason. The row's results do not depend on who works, so a lag in those is the test |
| Sending results after one slice of inputs, or after five, instead of three | The paused host took 1.40 either way, against 1.38. What it has done before the pause, and could have handed over, is lost in one direction or the other |
| Beginning to hand over only if four deputies in five lead | A dead leaf took 1.25 to 1.32 instead of 1.26 to 1.37. Giving such a row nothing gave 1.23 to 1.25 |
| 48 slices | Half a processor and the checkpoint gained 0.04, and a dead leaf lost 0.05 to 0.07. A host's memory grew by a sixth |
| Nine slices of inputs ahead at the end | The first step of skewed hosts took 1.11 and 1.13, where six gave 1.10 |
| Rings of two sizes, so that a healthy call touches few pages and a late host can still be left far behind | Not built. A block's ring must be in the log, which is written three slices before it shows whether the small ring will be free |

## What stands in the way

In the order in which to take them:

1. **A relieved host still carries 1 + 2/m of a tensor,** for its column. With m = 16 the late host's port is full from its arrival until 70 us before the end, and it cannot beat about 1.67.
   The paused one has by then done 12 of its 32 sums and spreadings itself, and cannot beat about 1.33. Both limits need a deputy to take the home's place in the column.
   Each log would have to reach the whole column, which at full size is 94 partners in place of 39.
2. **Windows to a host collapse when it pauses.** In the 210 us after it woke, it received a third of what its link carries. The simulated adapter has no clock, so packets that waited in the frozen host are taken for a queue. Daemons on sockets have the kernel's timestamps.
   That costs about 0.07 on 256 hosts. To ignore such delays would change every call's windows, and is still left out.
3. **A group's first call sends nothing until all first receivers have accepted it,** so nobody sums ahead in it. Hosts then start up to 100 us apart, and the column of one that receives a little slowly ends last.
4. **Each call learns the paces afresh,** and a slow host keeps about four sums meanwhile. That is 0.08 for half a processor. It is also why the checkpoint itself misses its limit: its host would have to receive 5 MB less of the two steps beside it.
5. **`auto` takes a relief once a cable is known to be slow,** and that plan waits for the next cable that slows. So only `auto-fixed` keeps 1.3 beside cables that keep slowing and healing.
6. **The plan is made again for every call,** since it has state, and each lane holds empty streams in the other lanes' places.
7. **Lookahead is 64 MiB,** in at least eight slices for each lane. A larger tensor's operands could wait in the part of the output that has no result yet.
