# Fewer control packets where packets are dear

> **Placing packets.** Within a rack, a sender that takes turns is acknowledged when it asks or ends a block, and not after each turn. Longer turns save as many acknowledgements, but overflow the leaf.

## The problem

[At full size](slices-on-real-machines.md) a quarter of all packets were not data: 23 acknowledgements, 5 scouts, 2 probes and 1.9 references for 100 of data. The limit is a fifth.
We counted each packet by its cause (b7375a0a has the counters), on two racks of 32 with that job's settings, as processes and in simulation.

- **Acknowledgements.** A host sends 4 slots to each of 31 peers in turn, so a stream's turns are a round trip apart. The receiver waited a quarter of one, and so answered every turn: 28 for 100.
  An overloaded host sent 16 at once, but its window is 15, which left single packets to be answered.
- **The scouts were tail probes.** For 256 round trips after any loss, one followed every range. Slices make 16 times as many ranges, and among 64 racks a column's range is one slot.
- **References.** Each stream of each call measured its base afresh, at four times the usual rate.

## The rules

They hold for a schedule with turns, in a group of 8 hosts or more, where `Settings::are_packets_dear()`.

- Within a rack, a packet in the middle of a range, with no gap before it, may wait two round trips for its answer. The sender asks when its window is full, if half of it is still unasked.
- Those streams always send 4 slots at a time.
- A tail probe follows only a repeat, or the end of a stream.
- The base is kept from call to call, and a rack's references are a quarter as many.

| for 100 of data, 2 racks, 128 MiB | acknowledgements | scouts | references | probes | not data |
|---|---|---|---|---|---|
| processes on 6 cores, before; three runs in turn with the next row | 12.8, 12.2, 13.5 | 2.1 to 2.2 | 1.5 | 0.3 to 0.6 | 15% |
| after | 10.8, 10.4, 10.3 | 0.1 to 0.3 | 0.3 | 0.3 to 0.4 | **10 to 11%** |
| simulated, sound: before; after | 28.5; 12.3 | 0; 0 | 1.5; 0.9 | 0.2; 0.2 | 24%; **12%** |
| simulated, one rack starved | 28.1; 14.7 | 0; 0.1 | 1.5; 0.9 | 1.9; 2.6 | 25%; **16%** |

The simulated steps took as long as before. The starved one now drops 0.04% of its data, and dropped none. The later runs on processes also had other changes to the daemon, so their times say nothing of this one.
On 2,048 real hosts, at aee9a906, 16% were not data. `Processors.FewPacketsAreNotDataWherePacketsAreDear` is the check: 27% before, and 14% now.

## Tried and dropped

We expected most from longer bursts. All of these are switches in b7375a0a, and each figure is from one run.

| | result |
|---|---|
| Turns of a whole window, up to 16, with prompt answers | 11.3 acknowledgements on processes, and 15.6 in a sound simulation. Windows still broke into remnants, each with its own answer |
| The same with late answers | On processes 10.3 against 10.8, but 2.2% of the data went again against 0.2%, and a call took 11.0 s against 9.0 |
| Waiting four round trips | Starved: 12.9 against 14.5, but windows fill and open together. Drops rose sixfold, and probes from 2.9 to 9.8 |
| Late answers at the ends of ranges too | 13.4 against 12.7, and 1.057 of the ideal against 1.033. One stream's remnant holds the window of the next |
| 4 slots across spines too, when overloaded | `sim-crowd` sent 1.06 others for each of data, against 0.90. So those streams keep 16. It now sends 0.98, and `sim-frozen-rack` 1.74 against 1.61 on its own seed. With 4 that sent less than before on three other seeds |

## What stands in the way of 12%

A row's window is 15 or 16 packets, which is what the receiver's socket holds for 31 senders. That alone needs 6.7 answers, and the ends of blocks and of waits make it 9.4. Records of decisions need 1.
Among 64 racks a column's pieces are single slots, about 3 in 100, a second apart, and each is answered. Pieces of four slots would send 252 packets at once to a queue of 117, so we did not try them.

Windows within a rack still go by the far round trip, and a round trip of their own was not tried. The receiver's window of 15 was the one that bound, while the congestion window averaged 36 to 93.

## A fault that it uncovered

At first (176fad97) the rules held for groups of any size, and `Culprit.IsThisHostIfItsChokedCableHasDied` failed: a host whose cable crawls, and whose leaf then stops, blamed a sound peer.
Small groups have little to gain, so they were left out, and that run is again as it was. **That does not mend the fault,** which was not traced. The same seed shows it with `--lanes 2` and with `--uneven`, also before this change, and is in `tests/open_bugs/failing_seeds.txt`.
