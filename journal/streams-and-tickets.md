# Streams, tickets and gates: one mechanism for loss, restart and replay

> **Placing packets.** No connections and no retransmission timer. One packet is handshake, tail probe and recovery.

**The problem.** Three promises pull on the transport at once: exactly once and in order, resuming
after a restart with nothing added twice, and no late or replayed packet accepted even by a host that
comes back with an old disk. They cannot be added afterwards, so this was settled on paper first. The
options that lost here were argued, not built; the figures at the end are of the winner.

## Connections, or streams alone

*A connection for each pair of hosts,* with packet numbers and an incarnation handshake, is what QUIC,
MRC and Ultra Ethernet do. It leaves two identities to keep in step, the connection's and the
transfer's, and a restart must reset one and resume the other. An all-to-all at 2,048 hosts also
makes four million connections that outlive their use.

*Streams alone* (chosen). Each stream shakes hands with two random tickets, which are its
incarnations. Nothing about a pair of hosts is on the wire at all: windows and weights are private
to the sender. The cost is one round trip when an operation starts, about 10 us of a 2.7 ms step.
Letting the receiver speak first would halve that, but needs a third message to prove its word fresh.

The design we started from numbers packets per path. That proved unnecessary: the sender knows which
path each packet took and when, so "a later packet on this path arrived" can be worked out at its end.

## No retransmission timer

A timer cannot tell a lost packet from a paused peer, and on shared cores peers pause all the time. So
silence only makes the sender repeat its open, and the answer says exactly what is missing. That one
packet is then handshake, tail probe, keepalive and recovery from restart, and a bug in any of them
shows in all. It costs a tail loss one more round trip.

## Adding exactly once

`sum += payload` cannot be redone after a crash. We considered a redo log for each block, and scratch
space twice the tensor. Instead a range never overwrites its operands (`output = payload + input`),
progress is saved before anything is built on it, and the receiver's limit holds a packet back until
its other operand is ready. Redoing is then harmless, inputs stay intact on failure, and the order
of summation is fixed, all from one rule. Holding back costs a one-way delay on the critical path, so
the smallest rounds land in scratch instead: see [all-reduce-algorithms.md](all-reduce-algorithms.md).

## How often to acknowledge

Every acknowledgement carries a bitmap of the whole window, and 10 bytes for each packet. p99 slowdown
at `502a579`, simulated, one seed (`weft sim FILE --set ack_every=N`):

| every | permutation, 512 hosts | `sim-four-paths` | `sim-slow-links` | `sim-hot-receivers`, thousands trimmed |
|---|---|---|---|---|
| 1 | 1.094 | 1.168 | 1.189 | 17 |
| 2 | 1.074 | 1.190 | 1.226 | 17 |
| 4 | 1.065 | 1.145 | 1.185 | 18 |
| **8** | 1.060 | 1.143 | 1.181 | 24 |
| 16 | 1.057 | 1.141 | 1.145 | 49 |
| 32 | 1.056 | 1.157 | 1.177 | 248 |

Fresher feedback buys nothing that outweighs its bytes. 16 is a third of a percent faster here, but
doubles the trimming at hot receivers, and on slow links the batch is most of the round trip. So 8.

## What went wrong

The simulator's first run of a 64-host ring gave 1.046, and the design has not changed since. What
the soak then found in it is in [soak.md](soak.md).
