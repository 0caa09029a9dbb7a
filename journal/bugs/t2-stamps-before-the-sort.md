# Stamps before the sort

> **Bugs of 9d21989: health and steering.** The native NIC sorted a batch after stamping it, so a sender herded onto one spine.

**How it showed.** On real interfaces from 8.3 Gb/s up, one of four equal, idle spines took a median of 55 to 61% of a sender's data, and up to 89%.

**The cause.** `NativeNic::send` stamped each packet with its departure, and the send queue then sorted the batch by path. The first path left ahead of its stamps,
seemed to have the shortest queue, gained weight, and so came first more often. The simulator does not sort.

**The fix.** `SendBatch` holds a flush's packets, groups them, and only then stamps them. Tags are made after that. At 10 Gb/s on four cores the busiest spine now took
a median of 31% of each 250 ms and at most 41%; without grouping it took 34% and 45%. That is one run.

**The test** is `tests/unit/daemon/send_queue_test.cc`. Since [bursts](../fewer-passes.md) bring their runs with them, nothing is sorted, and `SendBatch` has gone.

**The cost** is one more copy of each packet's description, which was not timed. Where the processor is slower than the link, or links are unshaped, a batch's later
packets still leave after their stamps. Nothing was measured above 10 Gb/s.

**A second reader** read the tags again. A counter is drawn once for each packet, in the order of leaving, and a packet that the socket refuses keeps its header. So no nonce repeats, and counters are now
less out of order than before. A batch is a few hundred packets at most, and the replay window holds 16,320. Nothing was run above 10 Gb/s.
