# Tickets: a repeated small operation skips its handshake

> **The two drivers.** A repeated exchange of one packet skips its handshake.

**The problem.** In an all-reduce of 4 KiB over 64 hosts, each host sent 34 packets, of which 6 were data. Each of its six streams had an open, an
answer, a reference, the data and its acknowledgement, and often the answer "not submitted" too. [The protocol](../docs/protocol.md#streams) describes the result.

| option | verdict |
|---|---|
| put the data in the open | A full packet of data and an open do not fit in one packet, and the data would bypass the windows in the priority class. |
| send the data behind the open, under the sender's id | It saves a round trip but no packet, and data could be taken without an id of the receiver's. |
| keep a stream open from one operation to the next | Restarts, mismatches and progress are all kept for each operation, and would need a second form. |
| **agree on the next ids when a stream ends** | Chosen. Every failure falls back on the open, and data still needs an id that this run of the receiver has drawn. |

**Why only exchanges of one packet.** A receiver holds what comes before its ranks have called, so the amount must be small. And if the one acknowledgement
is lost, the sender hears only "completed", which it may not believe of a peer that never accepted it: that peer may have made another call. Where the peer's
own data has arrived, it has shown its call. Recursive doubling, which `auto` picks for such sizes, is all exchanges.

**A lost packet must still look lost.** If the open that follows a loss were answered with a new id, the sender would take it for a restart and report nothing, and
a job of small operations would never find a failed link. So that open redeems the ticket too.

**What it gained.** A stream now takes two packets, and a reference now and then. On 64 hosts that share 32 cores the time fell by less than the packets did
([performance.md](performance-before-0.3.md#small-tensors)), since each host still wakes for each of six rounds, and for its rank.

`weft soak --repeats` tries tickets under every fault. A planted bug that ignored a ticket's fingerprint first went unnoticed, because the soak's disagreeing calls
all differed in length too. It now also draws calls that differ only in the name of their algorithm.

## The cost model

At 64 KiB `auto` chose recursive doubling, because it reckoned with the delay of hosts that are busy and wake once a tick. It now uses that of quiet hosts, and chooses two levels.
A charge for each packet and a measured round trip came [later](small-tensors.md).
