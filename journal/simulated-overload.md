# Showing the collapse under overload in simulation

> **Proof.** Processors that pay for every packet, and a fault that starves them, make the simulator collapse as real machines did.

## The problem

With 2,048 real hosts the first all-reduce failed, and 256 idle ones could fill four cores for good. The simulator showed neither, even with 40 ms of jitter.
There a host paid nothing to send data and a quarter of a packet for any other, a switch paid nothing, and a probe always went first. So looking for a fault could never cause the lateness that prompts more looking.

## What was added

| | why so |
|---|---|
| `send_cost`, beside `receive_cost` | A key of its own, so that every older scenario and soak seed gives the same bits as before. |
| `switch_cost`: one processor, one queue for both classes | A software switch reads its sockets in order, and priority counts only afterwards. |
| the fault `starve` | Freezes of random length up to `freeze`, each followed by the running time that makes up `share`. The schedule has no state, so real agents on several machines agree on it. |

A frozen host's adapter goes on stamping packets. After more than 4 ms the host reads them before it heeds a timer, as the real driver does.
Cores that many nodes share are not modelled, since nodes run in parallel. Each node gets its part of them instead, as a higher cost.

## What it took to collapse, with the protocol of 0.4.1

`tests/open_bugs/overload_collapses.py` runs these, in 20 core-seconds. Seed 1:

| `tests/open_bugs/overload/` | blamed | named as slow | replans | other packets for each of data |
|---|---|---|---|---|
| `sim-idle` | 55 | 0 | 0 | 35 times an idle fabric's packets |
| `sim-crowd` | 27 | 0 | 0 | 10.3, and 4.35 times the time of links a tenth as fast |
| `sim-slow-racks` | 16 | 0 | 0 | 1.8 |
| `sim-frozen-rack` | 0 | 0 | 0 | 3.7 |
| `sim-racks-in-turn` | 0 | 38 | 10 | 0.8 |

About 250 settings were tried to find them:

- **The switch's processor is what closes the loop.** With 128 idle hosts at 2.5 Gb/s, starved for 2 s, costs of 100 us at both host and switch gave 1.2 million probes and 106 blamed. With 1,000 us at the host and 200 at the switch, it gave 0.19 million and none.
- **It has two stable states.** Without those 2 s, the same fabric sends 38,000 probes at every cost tried.
- **Starved hosts alone do no harm.** Freezes of 10 ms to 1 s on 8 or 64 hosts, with sound switches, had nothing blamed.
- A wrong guess: that long freezes get links blamed. A rack that is frozen as a whole notices it, though the others drown in probes. Blame takes *short* freezes, of 0.1 to 1 ms, which slow a leaf without stopping anybody's clock.
- One starved rack gives two replans at most. The storm takes racks that are starved in turn, as on a busy hypervisor.

## In the soak

`weft soak --starved --seeds 1000` takes 150 core-seconds. With the protocol of 0.4.1, 80 seeds fail, each counted by its first violation:

| seeds | what |
|---|---|
| 40 | a host calls its own cable slow |
| 12 | a host calls its own cable blackholed, or once lossy |
| 28 | 200 round trips after all work and starvation, hosts send up to 9 times what the checker allows |

No seed has a storm of plans, since the first wrong verdict ends it. The last row is mostly the close watch on links under suspicion, which dies away by itself: fabrics of 30 hosts are too small for the lasting collapse of `sim-idle`.
The quiet is measured against a second simulation of the same fabric, which has no work, faults or costs, so the limit follows the protocol's own routine checks.

[With lateness learnt](lateness-is-not-loss.md), 21 of those 1,000 seeds fail, and no cable is called slow. In 534 and 909 a host still calls its own cable blackholed, behind a starved leaf that is also the bottleneck.
The other 19 send 1.03 to 3.9 times the limit after the rest. 18 of them are hardware, nearly all with hosts 5 or 15 times slower than their links. A few reported losses buy 1,024 small probes, which such a host sends at about two a round trip, and that debt never expires.
Cancelling it 100 round trips after the last loss mended 11 of the 19, and shortening the close watch from 400 round trips to 50 mended one. Neither was kept, since what they cost in finding faults was not measured.
