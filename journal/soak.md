# The soak: what it found, and where the checkers were wrong

> **Proof.** What random faults in simulated time found, and what it took to make groups misbehave.

[docs/soak.md](../docs/soak.md) says what it draws and checks.

## Small and many, not large and few

A seed is about 600 data packets on at most 28 hosts, and takes about 20 ms. Faults are aimed at the
hosts and times of the work, and all times are in round trips, so that one storm suits 4 Mb/s and
400 Gb/s. Tiny payloads and buffers are drawn on purpose: they bring within reach of a dozen hosts the
overloads that would otherwise need a thousand. Most of the bugs below showed in fewer than one seed in a
thousand, and several in one of 100,000.

## The run

`weft soak --seeds 100000` at 788e57d: every promise was kept, in 155 s on 14 cores of a busy machine.
2,368,862 tasks succeeded and 167,173 failed explicitly, each for an allowed reason. There were 62 million
data packets and 17 million replays.

| faults | kind | faults | kind |
|---:|---|---:|---|
| 16,626 | absent | 9,946 | kill host, empty disk |
| 28,035 | blackhole | 9,920 | kill host, old disk |
| 5,528 | changed source | 20,598 | kill host, power cut |
| 23,659 | corrupt | 34,077 | kill switch |
| 19,697 | degrade | 23,698 | loss |
| 22,924 | down | 19,971 | lost control messages |
| 19,878 | duplicate | 2,719 | pause controller |
| 19,725 | flap | 12,843 | pause host |
| 5,582 | full disk | 10,765 | pause switch |
| 20,215 | kill controller | 19,913 | reorder |
| 5,815 | kill controller, empty disk | 49,884 | replayed packets |
| 5,751 | kill controller, old disk | 19,272 | stale |
| 27,369 | kill host |  |  |

These are faults drawn, not faults that hit a packet. These same seeds were used to find the bugs, so
they flatter. On seeds never seen before, the same commit fails **2 in 100,000** (`--first 2000001`).
Every task ended rightly in both. They pass since b4738d3; see [the second look](#a-second-look).
The guesses at the time:

- 2026344: a blackhole is never named when the other direction of its cable runs at a tenth of its rate.
  Probably each trial overloads that direction, and is ended by the switch's mark.
- 2071302: a cable is called lossy 350 round trips after its spine came back to life. Probably a trial
  still convicts on old evidence.

An earlier run on 150,000 new seeds, at 61a4105, also had 2 failures, which 22306e4 mended.

## Bugs that it found

None gave a wrong answer, lost a saved file or delivered one twice. All were failures to finish, to
heal, or to blame justly.

| bug | mended in |
|---|---|
| A link that had flapped was held out for up to a minute even when it was the last path | 55e4545 |
| A host that restarted with an old path set, and nobody to ask, refused a member | 55e4545 |
| A direction that flapped cancelled the trial of the other direction for ever | 55e4545 |
| A long accusation starved appeals; mere reordering failed every appeal | 55e4545 |
| Congestion dropped probes, and a link with no fault was convicted | 55e4545, 7add49a, 61a4105 |
| A paused sender of a file failed it on waking, blaming its own disk | 55e4545 |
| Probes that only queued behind a slow link counted as lost | 86060ec |
| A daemon waiting for its path set denied an operation, which read as "memory lost" | db7ea63 |
| A fault on a detour convicted the link under trial | db7ea63 |
| Keepalives queued behind probes, so a live switch was called silent | db7ea63 |
| Late receipts each halved a window below one packet: a fabric with no fault stalled 1,500 round trips | 37d1431 |
| Offers of files went into an unwatched blackhole; so did answers for finished operations | 37d1431, 22306e4 |
| A replayed answer kept a transfer to a dead receiver alive | d01d348 |
| Packets to a host that had lost its memory held the shared window, and failed *another* group | 91968fc |
| Strict rotation fell into step with periodic packets, and gave every answer the dead path | d0e96ea |
| Repeated notices filled a slow link completely | 782d101 |
| A host convicted links on old evidence, after a pause or after its own cable had healed | 61a4105, 22306e4 |

One more came from a slow system test: 1,500 small transfers between two healthy hosts timed out,
because the receiver counted streams, not hosts, as contenders (788e57d). The soak draws no such load.

## Wrong guesses

- Probes that never came back through a link at a tenth of its rate seemed to be stuck behind headers,
  so they were given precedence (03d112c). Failures in 100,000 seeds rose from 2 to 7, since probes
  now starved acknowledgements. Counting packets showed that the link was full of repeated notices.
- Against storms of probes, a warden paused whenever its probes came back late. That turned one false
  verdict into two timeouts. Only the switch knows that it is overloaded, so now it marks the probes.
- The collapsing window was first mended by dividing each cut by the packets in flight. The seed
  passed, but still took 1,684 round trips; the late receipts were for packets no longer counted.
  With one cut for each packet sent it took 142. A seed that passes is not yet a cause understood.

## Where the soak itself was wrong

Each of these changes makes a check accept more, so each is listed. All planted bugs are still caught.

- Replays skipped the codec, so a payload corrupted upstream was "accepted".
- The finale could begin in the instant before the controller restarted.
- *Nothing hangs* took only acknowledgements for progress. It now takes what hosts show operators.
- *Detection* demanded a verdict for replayed packets, and for paths already held to have failed.
- *Just blame* took "lossy, no longer dead" for a new charge; remembered faults for less time than
  three rounds of probes can take; and allowed neither of the last two limits in docs/soak.md. Those
  two are limits of the system, not mistakes of the checker.

## A second look

Somebody who wrote none of this checked each of those changes against the promises, by running the
old, strict forms on the mended system. ee75f28 restores most of them.

| what had been allowed | finding | now |
|---|---|---|
| *Healing* and *just blame*: a slowed link counts as faulty once its switch has dropped a packet (not in the list above) | Hid a defect: 6 of 50,000 seeds left a sound, slow link out for ever | strict |
| *Just blame*: a longer memory, taken from the system's own pace of probes | Excuses convictions on old evidence, which is a defect | 300 round trips |
| *Just blame*: any undiscovered fault excuses a verdict on a cable that is half out | False blame, if it happens; no verdict in 200,000 seeds needed it | strict |
| *Just blame*: any verdict on a link that is already failed | The old check was wrong, but this was too wide | only "lossy, no longer dead" |
| *Nothing hangs*: progress is what hosts show | Right, but bytes received for *any* operation counted | the operation must also say that it moved |
| *Detection*: judged where hosts send, by path | Right: a host cannot see a replay vanish, nor which half of a path is dead | kept |

That, and new seeds, found these:

| seed | cause | mended in |
|---|---|---|
| 2026344 | A switch's mark slowed the probes, but the end of any other trial lifted that. So each trial of a slow cable was cut short like the last. A cable now keeps its own pace | b4738d3 |
| 3003943 | Appeals ignored the mark, and lost their probes to their own haste | b4738d3 |
| 2071302 | Each late probe started a trial's wait afresh, without end. It is now dropped after 20 waits | b4738d3 |
| 3093964 | **An all-to-all timed out after every fault had ended.** On uplinks oversubscribed 4 to 1, each repeat was trimmed and started the backoff of opens afresh, so opens and their answers filled the fabric for 1,900 round trips. It now ends in about 150 | 0d98ec5 |

Two wrong guesses. Giving data a fifth of a link however many headers wait did not help 3093964, and
was dropped. And letting appeals inherit an accusation's slow pace made links return too late after a
mere pause (18807), so the two are kept apart.

With the strict checkers, and the code of ee75f28:

| seeds | failed | |
|---|---|---|
| 1 to 100,000 | 0 | used for mending |
| 3,000,001 to 3,100,000 | 2 | used for mending. 3065148 and 3097347: a link at 2.5% or 1% of its rate stays out |
| 4,000,001 to 4,100,000 | **1** | never seen before. 4065546: a cable is called lossy 519 round trips after its spine came back |

None of the three is mended. The last looks like 2071302 with a stall allowance, which makes 20 waits
760 round trips: the age of evidence is now bounded, but too loosely. A trial that has waited long
should probably send a fresh round before it convicts. All 16 planted bugs are caught at ee75f28.

## Groups that misbehave

An audit found four defects of groups that 200,000 seeds had missed. The soak's applications always
behaved, and its checkers excused too much. With both changed, and the code of fcc8199, seeds 1 to 20,000:

| defect | seeds that catch it | the first | by |
|---|---:|---|---|
| ranks that come back get a wrong result | 137 | 51, 104 | right answers |
| they get OK for what never arrived | 413 | 112, 118 | participation |
| a stream starts again to them | 520 | 16, 41 | resumption |
| ranks that disagree get OK | 16 | 1762, 2596 | participation |
| a timeout while advancing, on a slow or shared link | 71 | 65, 133 | patience |
| the same, under other faults | 62 | 84, 88 | patience |
| a finished peer is forgotten | 28 | 407, 1754 | completion |

A seed counts once, by its first complaint. Another 905 accused the wrong host, and 75 fit no one row.
Disagreements were first drawn blindly, and caught the defect in 1 seed. Making the dissenters late and
deaf gave 2. Only when each side also named a root of its own did it reach 16.

**What is progress?** The first checker counted bytes acknowledged anywhere in the group. But a host that
waits only for a dead one is right to give up while others still exchange bytes. So it follows unfinished
streams from the host that timed out. Where nothing is broken, *completion* allows no timeout at all.

**What is a partition?** At first only the time of the faults counted. Seeds 12943 and 14772 then timed out
on a last path that stayed dark for 80 and 100 round trips after its fault, and 2058 on a daemon that had
no path set yet. Those times now count. Two more allowances were added after failures: progress on
another host may be dated 4 round trips early, and a disk's fixed 2 us for a call is at most a round trip.

**Which direction?** Demanding the right one wherever all loops through it are sound fails no seed.
Demanding it wherever one loop is sound fails 37 of 8,000. That needs other failure detection, so it is
kept as `--strict-directions`.

With the four defects mended, 363 of 16,000 seeds still failed. A fifth of those were the simulated
applications' own mistake: one record served all ranks of a host, though a send concerns only one. The rest:

| seed | cause | mend |
|---|---|---|
| 10, 144 | A file's sender that was itself cut off blamed its receiver | Its stream tests the echo too; an unanswered offer names both hosts' links |
| 1402 | A rank that came back to receive waited for a finished peer, and blamed it | A finished peer answers the query, and the rank fails at once |
| 1667 | A host that could not send still heard others' warnings, and blamed a peer | Only its own echo counts |
| 3446 | Replayed packets made a dead host seem to be waiting | Only new packets are signs of life |
| 6406 | A deaf host still sent opens, and so seemed to be waiting | A peer that answers no query is a suspect |
| 2677, 5802 | Probes took 85% of a link at a tenth of its rate | After a burst the transport may send as many bytes. One packet was not enough |
| 30827 | Repeated opens queued faster than that link sent them | No repeats while control packets fill the link |

## The last fourteen seeds

Fourteen of 64,000 were left, and a fifteenth (61646) that had been missed. *Completion* then took an error's
typed `culprit` in place of the hosts in its words, and 39 of 16,000 seeds more failed: a message could name
the right host and then blame another. Each mend moved the failures, so the list is longer than the seeds.

| seeds | cause | mend |
|---|---|---|
| 11751 and nine more | Probes, acknowledgements, other control packets and data had strict priority, and any of the first three could fill a slow link | Each lower class gets a share once the link is backlogged |
| 50743, 61646 | Repeated opens, queries and answers piled up before a slow link | A repeat takes its predecessor's place in the queue |
| 54546 | Beside a file, a group's turn was 16 packets in a row: over 70 round trips at 2.5% of the rate | Start-time fair queueing, packet by packet |
| 3926, 60640 | A peer in an earlier operation "had not started" | One that answers queries is no suspect |
| 25395 | Replayed reports made peers seem alive | A report carries the time of its query |
| 148, 638, 9381 | Any warning overrode what a host had seen itself, even a deaf host's warning | Only a late peer that has itself warned is excused; a deaf host names itself |
| 29839 | A host that waited only for waiting hosts never warned, and was blamed | When accused, it repeats the cause that it has heard |
| 12943 | A peer answered queries over a link that data could not use | A peer without a path is a suspect |
| 28456 | A file's sender that was cut off blamed its receiver | It sends itself an echo while offers go unanswered |
| 7038420 | A host that had been deaf until just before its timeout had no suspect, and blamed its peer | The lost echo counts then too |
| 7032409 | A host that was cut off late in a stall blamed the first silent peer | If several fall silent together, earlier warnings count |
| 7029680 | Offers of a file piled up before a slow link | They too replace their predecessors, and an echo that has not left is not lost |
| 10722 | A file timed out while its bytes poured into a busy disk | Delivered bytes are progress |

Two wrong guesses. Data and control packets first alternated by packet, and with payloads of 8,192 B that
starved the control packets (1941). And 54546 looked like a group that always found a shared window closed;
letting it keep its place in line changed nothing there.

**The hangs** no longer showed once plans had changed, so each was traced on the commit where it had failed.

| seeds | what kept the operation waiting | finding |
|---|---|---|
| 27450, 48806, 5014793, 5020865 | An earlier operation of its queue really advanced on another host, by a late acknowledgement or late new bytes | Right. The checker did not yet count that |
| 18565 | An acknowledgement counted as progress if it had a bitmap and fewer packets were then in flight. No host showed that, and a trimmed packet would do | A defect. Only slots newly known to have arrived count, and hosts show them |
| 5069928, 5088964 | Each call to the disk took 11 round trips, and the timeout was 61 or 118. In 5069928 the receiver was answering, and had already renamed the file | The sender allows a second for each 10 MB while a file is checked, and the checker does not. Not mended: such disks are no longer drawn. 5088964 was not traced further |

### Are the changed tests as strict?

Checked against fcc8199 by somebody who had written none of them.

| change | verdict | now |
|---|---|---|
| *Completion* replaced | Stricter on the whole, but any crash excused "invalid" and "mismatch" | Only ranks that have come back do |
| A partition includes dark links and catching up | Looser: a system that held a link out for 1,000 round trips excused its own timeout | Excuses only where the plan has an outage, as before, or a short timeout |
| A changed source may name the receiver | Too wide: for any error | Only for the receiver's "mismatch" |
| *Nothing hangs* counts earlier operations | Needed, but it counted those of other queues too | Only its own queue |
| *Resumption* skips transfers to shared names | Too wide | Only after tampering, aging or a new disk, or if two files share an identity |
| *Resumption* resets for ranks that return | As strict: only a second call resets, and those ranks have sent nothing | kept |
| *Right answers* accepts one input from each host | As strict where no ranks return with new input. It does not check that all hosts saw the same one | kept |
| Remote progress dated 4 round trips early | *Patience* replaced nothing, and this is 7% of the shortest timeout | kept |
| A disk's access is at most a round trip | As strict as fcc8199, where it took no time. It hides the last row above | kept |
| Sends removed from slow groups | A lighter workload | Restored in one seed of 50, with all operations called at once |
| Old seeds use `draw_orderly_plan` | As strict: all five have the faults and work of fcc8199, on slower disks | kept |
| Aging changes a file's version | Right: a real file's version includes its time of change | kept |
| `durable_value_test` | Looser: fixed times hid a wrong deadline | Follows the deadlines |
| `directory_disk_test`, `test_api_faults.py`, `test_hostile_clients.py` | As strict: the same assertions through a new interface | kept |
| `sealed-before-the-bytes-are-synced` dropped | Looser | Two bugs, which name and confirm a file before its bytes are synced |

Of 40,000 fresh seeds from 7,000,001, four failed. Three are mended above, so those seeds now flatter. In 7033702 a
sound link stays out, as it did before; that belongs to failure detection. Six simulated scenarios take the same time
as before to within 0.1%.

Two changes were made in the same step, and so have had no independent check. *Completion* takes the typed culprit, which
accepts either end of a cut even if the words call it "itself waiting". *Nothing hangs* counts a file's delivered bytes.

## Planted bugs

`./dev planted` catches all 35, the last at seed 3988. Of the first 16, at c7500b4 the latest first catch was at seed 259, and half were caught
by seed 20. The four added for groups are caught by seed 91. They are kept as replacements of text, and a quick test says when one no longer fits.
