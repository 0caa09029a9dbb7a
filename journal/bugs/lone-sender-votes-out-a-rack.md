# A lone sender voted out a sound rack, and went on alone

> **Bugs of 0.4.0.**

**Found by** an outside test of survivors, on real processes. It breaks P112.

**How it showed.** A group had one host in one rack and four in another, and links that dropped the data class let none pass from the first rack to the second. The one host's step succeeded alone, and the four got `WEFT_EXCLUDED`. With that host as the last rank, nobody finished.

**Cause.** It came with [the scouts that a host sends itself](survivors-keep-the-faulty-host.md). One that turned back at any spine cleared the sender, which then named its next peer in each generation, and each vote dropped that one.

**Mend.** A stream that gets nothing through shows only that its ends are parted, so the question is which end is with the majority. The echoes now turn back at the leaves of the group's other racks (`DataEchoes`). The sender names its peer only if its own rack and those that echo hold a majority, counted as a vote counts it. Otherwise it names itself.

**Not taken.** A host that has had one peer voted out could name itself the next time. That loses one sound host first, which in a group of three is the majority.

**Cost.** Up to six packets a round on a stalled lane, where there were three. Beyond six other racks the largest stand for the rest. A path of five switches has no room for the way back, so its echo turns at the leaf in its middle. If a rack that holds a majority cannot send, its timeout names the peer outside it, although the faulty links are its own.

**Tests.** `Survive.TheMajorityStaysWhicheverWayDataFailsBetweenTwoRacks` has the case and its siblings, and fails without the mend. `Survive.TheLargestRackIsLeftOutIfTheOthersAreAMajority` guards against going by the size of racks alone.
