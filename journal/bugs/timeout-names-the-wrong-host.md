# A timeout named the wrong host

> **Bugs of 0.4.0.**

**Found by** the soak, in seven seeds: `weft soak --replay SEED`. Each was traced with the evidence that `QueueWatch` held at every look.

| seeds | cause | mend |
|---|---|---|
| 700055257, 820059569 | A host behind a choked cable answered now and then. Its silences added up to half the timeout, so it counted as unreachable, and outranked a host whose ranks had gone. | Only an unbroken silence does. One with breaks is a class below ranks that stay away. |
| 820148645 | The only witness had restarted, which began its own wait afresh. It warns at half its timeout, and by then the host that waited for it had given up. | It counts that half from the last progress, and by the shortest timeout of those who ask it. |
| 810117588 | A host's new ranks made the group's second call without the first. It seemed only busy, which weighs less than the restarts of the host that gave up. | Ranks that are further on in the same queue never come back, so their host answers that they are absent. |
| 820137008 | A host with a backlog sent itself no echo. When its leaf stopped, it blamed its peer. | It sends one if its own cable is held to be blackholed. |

**The tests** are `Culprit.*`, whose five seeds all failed before. **The cost** is a few earlier warnings, and no format changes.

Seeds 1116 and 2227 of `--combined` pass too, but were not traced. 1116 passed before, and 2227 may owe it to [the quicker verdict on a dead port](../two-planes-across-machines.md), which redraws its course.

## The other known seeds

These passed before any of this, only because earlier changes had redrawn their course. No mend is known for them, and they have left `failing_seeds.txt`:
4410019094, 441701822, 441729812, 441810630, 441817582, 441866026, 441867409, 820022844, 820099641, 6805 of `--mixed`, 312 of `--lossy`, and 441502767 and 441505869 of `--slow-disks`.

Four more were read from their faults and verdicts, but not packet by packet. They stay open.

| seed | what happens |
|---|---|
| 441846455 | The receiver of a file has a tenth of its cable, of which foreign traffic takes most, and other groups share it. Its answer to the offer misses a timeout of 73 round trips. |
| 441754520 | A link holds 60% of its packets back for up to 3.6 round trips. The prober's own cable then goes down, and the probes that this takes confirm the verdict. |
| 4410023119 | One direction crawls. The other's detours are dead or cross a link that reorders, so it is called too slow as well. |
| 441204289 of `--repeats` | A link has healed, but its reverse goes on losing 0.5% in bursts with no verdict. By reading, each probation takes such a burst for a relapse. |

Of 8,000 fresh seeds of `--planes` and `--combined`, seven failed for the network before these mends. Four pass now, untraced, and perhaps only because they were redrawn: 9271002353, 9272000312, 9272000595 and 9272003871. The other three are listed.

## Does a timeout come early?

A reading of `kPatienceOfAWitness` suggested that a call can fail at 0.96 of its timeout. It cannot: the daemon gives the transport a ninth more (`timeout_in_transport`), for that very reason.
Only the simulator's applications use the transport's timeout as it is. So seed 700004999, which is under a round trip too early for the soak's 0.95, would not be early for a user.
