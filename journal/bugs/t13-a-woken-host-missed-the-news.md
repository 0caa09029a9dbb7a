# A woken host missed the news

> **Bugs of 9d21989: health and steering.** A daemon that was frozen sent data on a link that had failed meanwhile.

**How it showed.** A daemon that was frozen for 2 s sent 11 to 26 packets on a link that had been condemned meanwhile.

**The cause.** The notice was in its socket, but a dated packet is stale after a second. Only a daemon that started waited for a peer's table.

**The fix.** Lanes send only under a lease of that second, which `Steering` renews twice as often. If it has run out, it is renewed only once the host has caught up as after a start.
A lease, unlike a flag, also holds a lane whose thread wakes before the host's.

**The test** is `LinkTrouble.AHostThatWakesSendsNothingOnALinkThatFailedMeanwhile`, with one lane and with three.

**The cost.** After a stall of its main thread of half a second or more, a host may send nothing for a round trip, or for ten and `stall_allowance` if no peer answers. An idle host wakes twice more each second.

## Three more ways

| found by | cause | fix | test |
|---|---|---|---|
| the outside check, in half of all wakings | A packet or two had their paths before the process was stopped, and the NIC held them until it woke. | Both NICs drop data that they have held for over 100 ms. It is sent again. | `PortsTest.AHostThatWakesDropsTheDataThatItWasHolding`, `SendQueue.DropsDataAndKeepsThePriorityClass` |
| a second reader | A host that was frozen again while it caught up gave up on the answers as it woke. | It asks again. | `LinkTrouble.AHostThatIsFrozenAgainWhileItCatchesUpAsksAgain` |
| reading the driver | After a shorter stall the notice is fresh, but may wait behind more data than a NIC hands over at once. | After 4 ms without a turn, the driver reads until nothing is left. | `LinkDriver.AfterAStallReadsAllThatHasArrivedBeforeItSends` |

On processes no packet took the link in 15 wakings. The native NIC's part was not tried with a real freeze.

**A wrong guess.** We held that the first could not be mended, since a process can be stopped between any check of the clock and the sending.
That is true of a few microseconds. But the testbed holds each packet for as long as it takes to cross the cable, and those were the ones that we saw.

**What no check can prevent** is a stop in those microseconds, and a packet that is held for less than 100 ms still leaves. Both had their paths before the host could know.
By reading, a side lane's thread that wakes from a stall of under a second can also send until the first lane has read the notice.

**A second tester** let a daemon run for only 2 to 20 ms between stops of 0.2 to 1.2 s, with both NICs for the shortest stops. Its all-reduces went on at about the pace of 0.3.1, with right sums, and no link was blamed.

**The sanitizer tier** then failed once on a busy machine: a receiver that 1,200 files kept at full load answered another user nothing for 100 s (`test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts`).
By reading, every poll of such a daemon is as long as a stall, so it read 64 batches for each that it sent. Catching up now takes at most a ninth of its time. But that was a wrong guess at the failure: with one batch the test was no quicker. [Answers piled up](n-answers-that-pile-up.md). A daemon that is frozen again soon after a long catching up reads only one batch before it sends.

## A cable that returns

**How it showed.** On a loaded machine, the outside check's `missed_news` saw a replugged host send 5 data packets on a link that had failed 1.2 s before, and 9 at `13b49423`. The check is right, and the fault needs no load:
it showed in simulated time on 7 seeds of 8, and on none if the daemon is killed instead.

**The cause.** The lease guards against a stopped clock, not a missed notice. An unplugged host keeps running, so `Steering` renews it although nothing arrives. A relay tells its neighbours of a verdict only once.
When the cable returns, data races the next comparison of tables, which may be a second away.

**The mend.** A host whose probes to its own leaf are lost, while nothing answers it, notes that it is cut off. The first acknowledgement or probe that comes back ends its lease, and it catches up as after a start.
A host that has another sound port only compares tables, since data will not take this one before its probation ends.

**What failed.** That left 1 seed of 8, in which the host never probed its own cable: it asked others to test links, through the cable that was out. A sender that has had no answer for ten round trips now checks its own cable.

**The cost.** After such an outage a host sends no data for a round trip, or for ten if nobody answers. By reading, a lane with a thread of its own can still send if its acknowledgement comes before the first lane has had any.

**The test** is `LinkTrouble.AHostWhoseCableReturnsSendsNothingOnALinkThatFailedMeanwhile`.
