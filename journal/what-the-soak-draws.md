# What the soak draws

> **Proof.** Each family of seeds, and the exact rule of each checker.

## What a seed draws

- **A fabric** of 1 to 7 leaves and spines and 2 to 28 hosts; 4 Mb/s to 400 Gb/s; payloads of 256 to
  8,192 B; buffers of 16 to 256 packets; any number of paths in use; with or without a stall allowance.
  In three seeds of ten, each job on a disk takes up to two round trips, and its bytes may move at half
  the rate of a link.
- **A fault phase** of 20 to 120 round trips: up to three groups, each doing up to four collectives of any
  kind and algorithm with up to three ranks a host, and up to three files. Sizes favour the edges.
- **Faults**, aimed at the hosts and times of that work: every fault of [scenarios.md](../docs/scenarios.md);
  old disks taken in mid-transfer; full disks; changed sources; lost control messages; and an attacker
  who records packets and control messages and replays them later, to restarted nodes too. Some faults
  last for good, but always leave a path. One seed in eight cuts a host off for longer than the timeout.
- **A recovery phase**, once all tasks have ended and passing faults are over: a collective over all hosts, a
  new file, and each earlier file again under its old identity. All must succeed.

### A rough world

Half of the seeds may also have unequal cables, jittery hosts and background traffic, and some of their faults spare
small packets or come in bursts. In every seed, each host has a clock of its own. Wall clocks agree in half of the seeds. In the
rest they are wrong by up to a millisecond or up to a day, and differently after each restart.

### Changes of cabling

About one seed in ten has a spare leaf, and an operator who applies two to six [cablings](../docs/cabling.md) during the fault phase. Spines, cables, that leaf and its
hosts go and come back, while the controller may lose its disk and always keeps its first file. The spare hosts join a collective in the recovery phase.

### Groups that misbehave

In half of the seeds, groups do more than call the same operations one at a time. Daemon restarts,
lost packets and slow links are aimed at them, on top of the faults above.

- **Ranks crash and come back** with the group's old id, and start again from the first operation:
  on one host or several, with the same input or another, with or without a power cut, on any disk.
  Such a group begins with [the roll call](bugs/w17-roll-call.md), by the code that the library and the daemon use.
  Those of `--disputes` do not, so that such ranks get as far as disputing.
- **Ranks disagree** about a root, a count, a kind, an algorithm or the order of two operations. They
  may be late, and have missed the packets that would show it.
- **Ranks leave** as soon as their own part is done.
- **Up to four operations are in flight** at once, with sends between any two hosts among them.
- **A group outlasts its timeout** of 60 to 100 round trips, because one host's link runs at a tenth or
  a quarter of its rate, or is shared with up to five other groups. One seed in 50 has such a group with sends, all called at once.

### Disputed plans

`weft soak --disputes` draws another family of seeds, of which `./dev soak` runs one for every twenty. It takes `--lanes` too. Each has a group whose all-reduces are large enough to
[relieve slow hosts](../docs/collectives.md#slow-hosts). Mostly, whenever a host is to choose a plan, it draws one of up to five, whatever it knows, and the greatest only once it has begun. Most are changes to another from some slice on, before which no acknowledged byte may be sent again. Restarts, lost packets and slow
cables are aimed at that group, on top of the faults, the rough world and the misbehaviour above.

### Repeated calls, and lanes

`weft soak --repeats` draws groups that make one small call up to 24 times, and so use [tickets](../docs/protocol.md#streams), under the same faults and
misbehaviour. `weft soak --lanes 3` runs the usual seeds with every operation sliced among three [lanes](../docs/clusters.md#lanes). `./dev soak` runs some of each.

`weft soak --small` draws repeated calls and disputes in which `auto` [charges for packets and goes by a round trip](../docs/collectives.md#what-auto-chooses), both drawn at random.

`weft soak --uneven` takes a seed's usual or inexact plan, makes its collectives uneven or rooted, and gives its sends tags.
`--combined` adds bursts, planes or both to the disputed, inexact, staged, uneven and repeated calls of the other modes.
With `--staged`, ranks bring each slice of input only when the daemon asks for it, spoil it once it is spent, and take each slice of output as soon as they may.

`weft soak --slow-disks` runs the usual plans on disks whose every call takes 2 to 12 round trips, and which move as little as a twentieth of the link's rate.
`./dev soak` runs one such seed for every twenty, and as many of `--small` and of `--mixed`. The unit tests run its first 100 seeds.

`weft soak --planes` spreads a usual plan, or one with bursts, over 2 to 8 planes and 1 to 3 lanes. It adds passing and lasting faults of ports, leaves and whole planes.

`weft soak --bursts` draws the [bursts and runs](../docs/protocol.md#bursts) of real drivers, with payloads of 4,096 or 8,896 bytes. Hosts read in batches from a bounded ring,
in two plans of five more slowly than their links deliver. *Reaction* then allows for the wait in that ring. Even seeds give such drivers to the plans of `--repeats` and `--mixed`.

`weft soak --clients` runs the library itself and the daemon's sessions, with real shared memory, in simulated time (`lab/soak/clients/`). Ranks start up to 80 calls without waiting, on memory that earlier ones use,
while daemons are killed, frozen and cut off, and applications abort, disconnect or die. Every success must have the bytes that the calls would give one after another, a short outage must fail nothing, and nothing may hang.

`weft soak --overlaps` adds a client that sends up to six files to one name without waiting, while both daemons stop again and again. They must take effect in the order of their calls.

`weft soak --lossy` adds a link that loses 2% for good, and a message that is long enough to meet that. The unit tests run its first ten seeds; [about one in 800 fails](the-soaks-excuses.md).

`weft soak --survivor` leaves one spine sound, though it may be drained or have had a passing fault. The links of the others, of which there are up to 129, get lasting faults that mislead probes:
blackholes, wrong MTUs, stuck data queues, crawls, long delays, heavy loss and flaps. A link that delays packets for over ten round trips then counts as faulty.
Nearly every detour of a probe may be broken, and [verdicts are then not exact](bugs/t18-verdicts-among-many-faults.md). So *just blame* asks only for the right cable, and *detection* is left out, unless `--exact-verdicts` is given.
`./dev soak` runs one such seed for every two hundred.

### Inexact sums

The other families add whole numbers in float32. `weft soak --inexact` draws sums and averages of every type, by all-reduce and reduce-scatter: small, disputed, or large with
up to four in flight, on one to three lanes, with restarts and slow cables aimed at them. Each tensor mixes normally distributed elements with ones that are equal on all ranks,
large enough to overflow or wrap, denormal, infinite or NaN. *Right answers* compares them with a reference in `long double` or 128 bits:

| result | what must hold |
|---|---|
| any all-reduce | every rank has the same bits |
| integers | a sum wraps, and an average is the exact one rounded towards zero |
| an average of equal floats | it is that value, to within the last place |
| any other float | it errs by no more than a balanced tree of roundings could, or four. A sum may overflow only if that error allows it |
| 4,096 or more normal elements | the RMS error is at most such a tree's, and for 16-bit floats by `auto` at most twice that of one rounding. Their mean error towards zero is under a fifth of it |

A float32 sum by `ring` is allowed a rounding for each rank. `./dev soak` runs one such seed for every forty.

### Shared names

In a third of the seeds, several different files are also sent to one name, from one host or from
several. Scripts in `lab/soak/files/` run side by side with the fault phase, and hosts are killed, paused
and robbed of power at moments aimed at them.

- **Applications** send, retry, ask and cancel, reuse an identity for other bytes, and set timeouts
  so short that their library gives up while the daemon is away. Where disks are slow, some seeds cancel
  eight sends in a row, so that now and then a cancellation arrives during the rename.
- **Operators** put a folder in the way of the final rename and take it away again, and move saved
  files away. At any moment they remove, truncate, damage or replace partial files, records, senders'
  journals, notes of turns and the archive, or empty their folders.
- **Records grow old**, so that the garbage collector takes them, and transfers are then retried.

The checker *shared names* sees every rename on the receiver's disk, and requires that:

- only the bytes of a file that was sent to the name ever stand under it;
- "saved" is said only of a file that has stood there, whole and synced, and the file stays until an
  operator or another transfer takes its place;
- no identity is delivered twice, and "cancelled" is said only of a file that has not been delivered
  and never will be, unless an operator has destroyed its record or the disk was replaced;
- a send that was reported as failed never replaces a file that was first sent after that report,
  nor follows one that has been moved away,
  unless its application sends it again;
- every request ends, and in the recovery phase a new file takes the name. A retry must succeed there too,
  unless the name had other files, it was cancelled, or a kill and an operator together may have left
  its outcome in doubt.

It does not judge why a script's request fails during the fault phase, nor that the garbage collector
leaves nothing behind. An operator's change is durable at once, and never falls between two system
calls of one step of the daemon. [journal/soak-of-files.md](soak-of-files.md) has the runs.

### Mixed settings

`weft soak --mixed` is another family of seeds. In each group some hosts plan by another hop delay, link rate, cost of a packet or number of spines,
and the calls are of about the sizes at which one pattern gives way to another. A mismatch is a fair outcome if the hosts choose differently, and a wrong result never is.

## The checkers

One file each in `lab/soak/checkers/`. They see packets on cables, disks, what applications and
operators are told, and the plan.

| promise | what must hold |
|---|---|
| right answers | every byte of a result that is called good is right, for one input from each host |
| participation | a host succeeds only if its peers called the same thing, and accepted what these very ranks sent; all that succeed have run one plan; none leaves a barrier, or a group's first collective after a roll call, before all have called it |
| durable files | a file appears only whole and only once, and is durable from when it is called saved |
| shared names | the rules [above](#shared-names), for files that are tampered with or compete for a name |
| resumption | no stream starts again below an acknowledged offset, unless a disk was replaced, an operator has changed it, two files share an identity, or the operation has changed its plan |
| completion | a task fails only for lost memory, a disagreement about a call or a plan, an absent host, a full disk, a changed source, or a partition of its own hosts for half its timeout; and its error's `culprit` is a host that was part of that cause |
| patience | before a timeout, nothing of the operation or of those queued before it advanced, on its host or on any that this one waits for through others; and a host waited afresh from its first restart since then |
| nothing hangs | every party hears within the timeout of the last progress, during the faults too. It may count from its daemon's first restart since, or from when that daemon stopped running; a file, from the fault phase's end. A send's word that a disk works for it counts only if one at either end really has, within half a timeout |
| reaction | no data goes over a failed link once the host is told, or 20 round trips after the verdict, or from a host that started when all others knew. With `--survivor` alone, a path that is blackholed for good is no way round, and a healed link may be preferred to one that is broken for good |
| just blame | only a link that a fault made lose packets or crawl in the last 300 round trips is declared failed, and only in that direction if even one loop that can tell is sound; only a cable that has lost packets or been slowed is named |
| detection | a path that gives data to a lasting blackhole has a link declared failed, and a link that loses 2% for good is, once it has lost 20 packets of data on paths that were held to be sound |
| healing | a sound link comes back, unless it has relapsed three times or still crawls, or no sound loop crosses it |
| choice of planes | while some plane is untouched, no data crosses a link that its sender knows to have failed, and repeats do not keep to the plane that lost them |
| freshness | a host acts on a dated packet at most once, and never on one that nobody sent, or that was sent before it started, beyond what its clock's error allows |
| epochs | no node goes back to an older path set |

A partition lasts until its dark links are back in use and its restarted daemons have caught up. It excuses
a timeout only in a plan that has an outage, or in a group whose timeout is short on purpose.

The run itself also requires that the fabric comes up, and that a restarted controller catches up.

`tests/planted/bugs.toml` has at least one bug for each checker. `./dev planted` builds the program
once with each, from a changed copy of one file, and fails unless that checker catches it.
It first tries the seed in `tests/planted/seeds.json`, which `./dev planted --remember` writes.

## What it does not show

- Real processes, the library's threads, its sends of files, and tenants: see `tests/system/`.
- Large fabrics, speed, drains, standby controllers, rival policies, weights, or products, minima and maxima.
- That a sender resumes with no application: the simulated one sends its request again. A unit test
  and a system test cover that.
- The direction of a fault, where the fabric has no sound loop through one direction alone. With
  one leaf or spine, or with other faults on all such loops, a verdict may name both directions.
- That a timeout waits for progress between hosts that the operation does not wait for. It may run
  out on a lost host while the rest still advance.
- That a blackhole is named if the other link of its path is declared failed first.

## Where the system falls short

Seeds 1 to 64,000 were used for mending, and pass. With 0.3, **22 of [200,000](bugs/f21-known-soak-seeds.md#200000-fresh-seeds)** that had never been run failed.
The aim is under one in 100,000. None gave wrong bytes or a false "saved".
No such count has been made with 0.4. `tests/open_bugs/known_soak_seeds.py` runs the seeds that are known to have failed.

A million seeds were last run at `794c509`, where 75 failed. Most of those have been mended: see [the timeouts](soak-on-plain-switches.md#timeouts-among-a-million-fresh-seeds) and
[the links](health-in-a-million-seeds.md).

[journal/soak-on-plain-switches.md](soak-on-plain-switches.md) has the causes of earlier failures, and
[journal/soak.md](soak.md) the runs of the first design.

## Forming groups, and calls after errors

`--elastic` began its faults once every rank had made a step, and a rank that had an error only repeated its call. Now a quarter of its seeds strike in the first roll call. In two of five, a rank dies at a drawn stage:
before or after it joins, with its ticket, after an admission, with its invitation, or after it accepts. A rank whose step is in doubt also tries to shrink and to admit, and must be refused. One that is out makes any call.
