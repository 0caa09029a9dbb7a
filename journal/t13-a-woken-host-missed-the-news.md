# A woken host missed the news

**How it showed.** A daemon that was frozen for 2 s sent 11 to 26 packets on a link that had been condemned meanwhile.

**The cause.** The notice was in its socket, but a dated packet is stale after a second. Only a daemon that started waited for a peer's table.

**The fix.** Lanes send only under a lease of that second, which `Steering` renews twice as often. If it has run out, it is renewed only once the host has caught up as after a start.
A lease, unlike a flag, also holds a lane whose thread wakes before the host's.

**The test** is `LinkTrouble.AHostThatWakesSendsNothingOnALinkThatFailedMeanwhile`, with one lane and with three.

**What is left.** On processes, on an overloaded machine, one packet still took the link in the first trial. Probably its path had been chosen before the process was stopped, which nothing can prevent; that was not traced.

**The cost.** After a stall of its main thread of half a second or more, a host may send nothing for a round trip, or for ten and `stall_allowance` if no peer answers. An idle host wakes twice more each second.
