# Version 4 of the wire

> **Placing packets.** Room for ports, runs and a million ranks, though no packet changes size; and replay windows that are never forgotten.

**The problem.** Ports, runs, 2^20 ranks, 16 lanes and survivors all need fields. But any change of a packet's size moves every simulated
event after it, and so draws CI's 80,000 soak seeds anew, of which about one in 10,000 fails for old reasons. So we looked for a layout in which nothing that is sent today changes size.

| need | chosen | rejected, and why |
|---|---|---|
| a payload on a block of the tag | the tag covers all 48 bytes of our header, with zeros for itself: three blocks | a header of 64 bytes. With 8,896 of payload it makes 9,008. So a payload lies on a cache line only if the NIC places it there, which it cannot for packets that GRO has joined |
| 16 lanes | one bit from the attempt, of which nothing reads more than 7 | |
| a busy bit for each port | the upper byte of the count of receipts, which is at most 64 | |
| counts, and paths through 8 planes | receipts of 10 bytes, by a flag, only when one needs it. A run of 15 costs 10 bytes and not 120 | always 10 bytes: a NIC with runs of one would pay for nothing. Refusing over 1,023 paths: four planes of 256 spines need 1,028. Fewer bits of delay: 26 hold only 1 s, and the clocks' offset is in them |
| 2^20 ranks | a byte of high bits, beside the sequence | 20 bits for each rank within it. That leaves a pair 2^23 sends, or 84 s of them at 10 us each |
| a warning's cause | the header's stream id, which warnings did not use | codes for all symptoms. Only one was compared, and timeouts are to be redesigned |

**Sixteen lanes** fit the wire, but settings still allow only eight. With `kMostLanes = 16`, real daemons gave the same bits as with one lane, but `weft soak --lanes 16` failed 8 of the first 3,600 seeds,
against 1 of 1,200 with eight: 38, 1155 and 2763 by a late outcome; 1120, 1132, 1572 and 2914 by a needless timeout or a wrong culprit; and 247, which fails with eight too, by blame. None gave a wrong answer, and none was traced to its cause.

A relief still names at most 128 hosts, with no shares. Its form should follow the plans for lost ports, and an open has five spare flags for that.

**Upgrading from 0.3.** Records name the fabric's protocol. Left as 3, a host would refuse its own record with its drains, and a controller would not serve until every
planned host had answered. Read as 4, one upgraded host would show that to an older controller, which would then stop serving. So it is read as "not chosen".

The test's states were written by the releases themselves. A sender's journal names its source's inode and time of change, which no archive keeps,
so a preloaded library fixes them, both when a state is made and when it is opened.

**Replay windows.** Beyond 8,192 sessions the longest idle window was forgotten, and its packets passed again. A higher limit only moves the hole, at 3 KB a session.
Refusing new sessions shuts out a restarted peer. So a closed window leaves its highest counter. A sender moves to its next session every six minutes at
400 Gb/s, so neighbouring sessions share one entry, and memory grows only with restarts: 64 bytes each.
