# A woken host missed the news

**How it showed.** A daemon that was frozen for 2 s sent 11 to 26 packets on a link that had been condemned meanwhile.

**The cause.** The notice was in its socket, but a dated packet is stale after a second. Only a daemon that started waited for a peer's table.

**The fix.** Lanes send only under a lease of that second, which `Steering` renews twice as often. If it has run out, it is renewed only once the host has caught up as after a start.
A lease, unlike a flag, also holds a lane whose thread wakes before the host's.

**The test** is `LinkTrouble.AHostThatWakesSendsNothingOnALinkThatFailedMeanwhile`, with one lane and with three.

**What is left.** On processes a packet or two may still take the link. Their stamps were read in 24 wakings: all 12 such packets, in 11 of those, had been given their paths before
the process was stopped, and so before the link failed. None of the 135,000 later ones took it. The testbed holds a packet in the sender until it has crossed the emulated cable, so those left when the process woke. No check of the clock can rule that out,
since a process can be stopped between the check and the sending.

**The cost.** After a stall of its main thread of half a second or more, a host may send nothing for a round trip, or for ten and `stall_allowance` if no peer answers. An idle host wakes twice more each second.

**A second reader** tried stalls of 0.6 to 1.1 s, and all hosts frozen at once, in the simulator with one lane and with three. Those held. A host that is frozen *again*, within the round trip in which it catches up,
gives up on the answers when it wakes, and sent one or two packets on the link. That is open: `tests/open_bugs/frozen_twice_uses_failed_link.py`. Lanes on threads were only read.
