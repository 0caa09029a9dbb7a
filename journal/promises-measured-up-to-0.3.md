# The promises, as measured up to 0.3

> **The two drivers.** How each promise is kept, and the runs that kept or broke it.

Figures that name no commit are from `9d21989` or earlier. They were not measured again after [that commit's bugs](bugs/README.md) were mended.

## 1. Exactly once and in order, or an explicit failure

**How.** Every packet says where its bytes belong, and carries its stream's random id. The receiver keeps a
bit for each packet, and saves progress before acknowledging it. A file gets its name only when whole,
hashed and synced. Completion records answer a
sender that missed the end, and only for the very ranks that took part. [A roll call](../docs/protocol.md#streams) keeps a rank that has come back out of its group's collectives, and hosts that
[plan differently](../docs/collectives.md#what-auto-chooses) refuse each other's streams. Every operation has a timeout,
counted from its last progress, and only a daemon's first restart since then puts it off. Waiting behind others counts as progress only while they advance, and an operation that
lacks only its turn at a link is given one before it times out. See [the protocol](../docs/protocol.md#streams) and [files](../docs/files.md).

**One outcome.** The library ends an operation itself if its daemon is down or frozen, so one
compare-and-swap in their shared memory decides between them. The daemon sends its last acknowledgement
only after it has won, so a send never succeeds if its receive was given up. Buffers that the library
takes back are out of the daemon's reach.

**Sends to one file name.** One client's sends take effect in the order of their calls. Nothing that Weft does by itself, such as resuming or retrying, lets an earlier
send replace a later one's file, or follow it once it has been moved away. A transfer of which the receiver has a record keeps its place in the
order. Any other call by an application is a new send, whatever its identity. See [the rule](../docs/files.md#what-is-promised).

**Tests.** The soak's *right answers*, *durable files* and *nothing hangs*; the audit's checks 1 to 14 and 31 to 42;
`tests/system/test_send*.py`, `test_renumbering.py`, `test_api_faults.py` and `test_intruders.py`; `test_api_progress.py`;
`tests/unit/node/file_{order,ending,admission,tampering,timeout,unawaited}_test.cc`;
`tests/system/test_one_outcome.py`, which stops daemons and applications 6,000 times at random.

**Measured.** At `9d21989` the soak and the audit had missed [several ways](bugs/README.md) to a wrong result or a second delivery, and one seed
[gave a wrong sum](bugs/w17-roll-call.md) because the soak's groups had no opening barrier. At `daa34f9`, [the outside check](the-outside-check.md) found no wrong byte, lost file or second delivery
in its storms' 126,977 calls and 1,678 files.

**Where it stops.**
- A failure does not mean that nothing arrived. For a file, ask for the outcome, retry or cancel.
- "Never twice" lasts as long as the receiver's disk. One that comes back empty is sent the file again, and has
  forgotten the order of sends too. A sender stays the same one when it [moves or loses its disk](../docs/cabling.md#a-name-is-a-host).
- If a receiver stops just as it renames a file, and the file is gone when it is next asked, it cannot
  tell a delivery from a loss. It says so, and neither calls the file saved nor delivers it again.

## 2. Off a failed link within 5 ms, and any surviving path is enough

**How.** A path with an overdue packet is suspended at once. Probes then find which direction of which
cable has failed, and the verdict goes from host to host in two steps. No verdict takes away the last
path, and hosts that cannot hear each other try every path. So does a sender whose data does not arrive, and it keeps to what delivers. See [the protocol](../docs/protocol.md#failure).

**Tests.** `./dev judge`; `run-timing.toml`; the soak's *reaction*, *just blame*, *detection* and *healing*;
`tests/unit/sim/health_test.cc`; `tests/unit/{health,steering}/`; the audit's checks 16, 21, 22, 28 and 29.

| every fault of `scenarios/sim-*.toml`, on three seeds | simulated, 400 Gb/s |
|---|---|
| from the verdict to the last packet | under 40 us |
| from the onset of a dark link, a blackhole or a dead spine to its verdict | 0.1 to 0.4 ms |
| the same for a wrong MTU | 0.4 to 0.5 ms |
| the same for 2% loss or corruption | 0.2 to 1.6 ms |
| the same for 2% of full packets, with unequal cables and jitter | 0.7 to 2.9 ms |
| the same for 2% in bursts of 20 us | 1.0 to 5.2 ms |
| the same for 5% loss, among hosts that are up to 50 us late | 1.8 to 2.0 ms |

At `794c509`, in 10 of 3,000 [drawn worlds](../docs/findings.md#drawn-worlds) data stayed on a link for more than 5 ms after its verdict, at worst 12 ms. In 8 it stayed for more than 20 ms after the onset, at worst 37.

These hold with the settings that `weft init` writes for real switches (`tests/system/test_shipped_settings.py`). Hosts that
handle packets late lengthen the round trip, and these times with it.

| real, the worst fault in each of [three runs](performance-before-0.3.md#the-scenarios) at `e3ef784` | from the verdict to the last packet | from the onset to the last packet |
|---|---|---|
| 9 hosts at 600 Mb/s, three failed links, no controller | 0.19 to 0.33 ms | 90 to 128 ms |
| 64 hosts at 250 Mb/s, four failed links | 2.8 to 3.5 ms | 0.29 to 0.38 s |
| 64 hosts at 250 Mb/s, four failed links, Linux's own forwarding | 4.0, **7.6 and 8.1 ms**; in three more runs 2.0 to 3.9 | 0.36 to 0.47 s |
| 16 hosts at 250 Mb/s, one blackhole | data had left before the verdict | 8 to 9 ms |
| 2,048 hosts at 4 Mb/s on one machine, four failed links | **376 to 562 ms** | 12 to 16 s |

**Where it stops.**
- A link that loses just 1%, and only of full packets, takes longer than 5 ms from onset to verdict unless it is fast and busy.
  [The journal](what-probes-cost.md) has the figures. At 100 Gb/s, or behind lasting drops, 2% has taken up to 7 ms.
- On 25 Gb/s links, a 2% loss that spares small packets takes about 5 ms to find, and in hard cases over 20. If a cable loses so
  in both directions, the second may be found over 5 ms after the first, but [data nearly always avoids it meanwhile](bugs/t4-the-second-direction.md). [The journal](one-state-for-each-link.md) has the figures.
- A loss of 2% is not found while the prober's own cable repeats nine packets in ten.
- Loss under about 0.6% is borne. It is named if it is frequent enough for probes to meet it: 0.01% was,
  on two seeds of three, in 95 ms of traffic to many leaves. A cable that loses 0.5% **both ways** takes longer, since 5,600 probes must show
  that neither direction has failed.
- A sound link can be blamed if a switch's process is starved for longer than `stall_allowance`, or if the
  link holds packets back for more than ten round trips. It then comes back by itself. Starved hosts get no link
  blamed: none was with 16 hosts frozen in turn for 0.6 s, nor with all their nodes on one core beside six busy loops.
- On unshaped links, packets queue in sockets, which have no priority class, so probes are lost with the data when one overflows.
  A link that loses only some packets is therefore failed there only once it has lost a probe without a long queue.
- Where no loop crosses one direction of a cable alone, a verdict names both. A host's own cable is such a case.
- A host whose cable returns may send a few packets on a link that failed meanwhile.
- A host that is cut off can tell nobody why. To the others it only does not answer, and a dead leaf looks the same.
  `weft status` names both, from what the cut-off hosts say on the management network.
- No path avoids a slow cable to a host. An all-reduce by `auto` [shifts that host's work](../docs/collectives.md#slow-hosts); all else waits for it.
- A link that drops only the data class gets no verdict, since probes pass it. Each sender avoids it by itself, and `weft status` names the path, not which of its two links it is.
- A link that keeps relapsing is held out for up to a minute. It is still used if it is somebody's last path, or the only one that delivers.

## 3. Within 1.3 times the ideal time, and no link over 100% for more than 2 ms

The ideal is the time that a step's bytes alone would take on the links that still work, and *slowdown* is the
step's time divided by it. The promise is for the 99th percentile, with up to four failed links.

**How.** Weighted rotation over the paths, and windows that follow one-way delays. See
[the protocol](../docs/protocol.md#congestion).

**Tests.** `./dev judge`, and `tools/judge.py` on any file in `scenarios/`.

| measured, with four failed links | p99 slowdown | longest overload |
|---|---|---|
| simulated, 2,048 hosts, 6 GB each | 1.05 to 1.07 | 0.8 ms |
| real, 64 hosts | 1.09 to 1.15; in three more runs 1.12 to 1.14 | not measurable at 250 Mb/s |
| real, 64 hosts, Linux's own forwarding | 1.15, **1.37, 1.91**; in three more runs 1.16 to 1.20 | not measurable at 250 Mb/s |
| real, 9 hosts at 600 Mb/s, three failed links | 1.09 | 1.8, 1.8 and **3.6** ms |
| real, 2,048 hosts on one machine | **1.38**, 1.27, 1.25 | not measurable at 4 Mb/s |
| real, 2,048 hosts on 225 machines, in one run at `8f8b5cc` | 1.21 | not measurable at 10 Mb/s |

Each row on one machine is three runs at `e3ef784`, and bold figures break the promise. [The findings](../docs/findings.md) and [performance](../docs/performance.md) have the rest.

**Where it stops.**
- The ideal counts bytes alone. Work that latency dominates, such as a ring with chunks under 256 KiB at
  400 Gb/s, misses 1.3 on a healthy fabric. So can a named algorithm whose rounds use the spines in turn.
- With one or two paths in use, expect 1.3 to 1.5. With buffers of a third of a round trip, failures cost steps of a millisecond
  1.4 to 1.6.
- Of 3,000 [drawn worlds](../docs/findings.md#drawn-worlds) at `794c509`, 54 overloaded a link for more than 2 ms, at worst 6.9, and 10 had a step over 1.3, at worst 1.6. Of 1,000 with 0.3.2, one and six did.
- With 2,048 hosts on one machine, 1.3 was missed in [the first run on a fresh VM](the-crowd-over-plain-switches.md): with 1.358 at `74fcd49` and 1.380 at `e3ef784`,
  1.305 at `dbbde14`, 1.335 and 1.332 at `8ea4dcc`, and 1.308 at `794c509`. From `794c509` on, [each group's opening barrier](who-took-part.md#the-opening-barrier) added about 0.07 to that first step.
  [The roll call](bugs/w17-roll-call.md) that has replaced it takes twice the rounds at this size, and has not been timed.
- 64 hosts on 32 cores hold 1.3 at 250 Mb/s, and [not at 500](performance-before-0.3.md#faster-links). Over Linux's own forwarding they missed it at 250 in
  [two runs of six](performance-before-0.3.md#the-scenarios) at `e3ef784` and one of three at `74fcd49`, all in rounds in which the VM often waited for its host's processors.
- On real processes the 2 ms held in [24 runs of 24](bugs/t9-overload-on-processes.md) on an idle VM at `757047a`, at the price of steps of 1.16. A daemon with several lanes, or with a long round trip, lacks that margin.
  Before, it was missed in two runs of three at `74fcd49` (2.26 ms), one of three at `e3ef784` (3.6 ms), one of three at `8ea4dcc` (2.26 ms)
  and one of six at `794c509` (2.7 ms). Earlier code also missed it
  on a busy machine. [Across 7 VMs](performance-before-0.3.md#the-5-ms-and-the-2-ms) at 600 Mb/s, which their network could not carry, it was missed in every run, and 1.3 in eight of nine.
- On 96 VMs with one core for each spine, [2,048 hosts took 3.1 to 3.4](performance-before-0.3.md#across-machines).

## 4. The controller may be down

**How.** Hosts have no lease, and keep their path set on disk or get it from another host. A restarted controller asks the hosts
before it answers. Path sets say nothing about failures, so an old one cannot revive a link. See
[control.md](../docs/control.md).

**Tests.** `sim-controller-lost.toml`; `tests/system/test_controller.py`, which also fences a paused etcd
leader; the soak's *epochs*; the audit's checks 17 and 24 to 26.

**Measured.** A spine dying while the controller is down costs nothing: a slowdown of 1.05, simulated. On real processes,
`run-timing` loses its controller and then three links, and takes 1.09 at `e3ef784`.

**Where it stops.** New hosts, drains, rotations of the key and [changes of cabling](../docs/cabling.md) wait for a controller. etcd was tested with
one member.

## 5. A host that restarts resumes

**How.** The progress of memory operations lives in the application's shared memory, and the library
submits them again by itself. A file's acknowledged offset moves only after a sync.

**Tests.** `run-restarts.toml`; the soak's *resumption*, on disks that lose and tear unsynced writes;
the audit's check 27, from packet captures; real power cuts on six machines.

**Measured.** No acknowledged byte was sent again. The worst step of `run-restarts` took 1.56 times its ideal, at `e3ef784`.

**Where it stops.** If an application's memory is lost, its group fails on every rank, naming the host,
and must be formed again.

## 6. Nobody gets in who does not belong

Every packet, notice and control message is authenticated with the fabric's key. Nothing is encrypted,
and whoever holds the key is trusted. [The threat model](../docs/threat-model.md) has the rest, and its tests.

A stranger cannot exhaust the controller's memory or keep an operator out with slow connections
(`test_http_limits.py`). A client that dies or leaves does not stall the other jobs on its host
while its memory is freed (`test_packet_thread.py`).
Nor does planning for a large group, which has a thread of its own, nor a disk or a source that hangs
(`test_hung_disks.py`).
