# Shallow buffers, and a faint loss everywhere

> **Placing packets.** Both limits are still missed. Larger windows take shallow buffers from 1.37 to 1.12, but overload links for 4 ms beside faults, so they were not kept.

## Shallow buffers

`sim-shallow-buffers` takes 1.37 of its ideal, against a limit of 1.27. Ports send data 77% of the time and control packets 5%, wait for the pacer 9% and for inputs, windows or peers 4%, and have nothing left for 5%.
Each of 46 senders has a window of 2 or 3 packets, which is paced, and 1% of the data is dropped. A sixth of all losses are not seen to be drops, and there are 37 probes for 100 of data.

| the first step, each change alone | over the ideal | probes for 100 |
|---|---|---|
| one slot at a time; two | 1.34; 1.36 | 40; 42 |
| drops among long delays are hardly reported | 1.35 | 42 |
| nor is any other loss, as a bound | 1.29 | 1 |
| `window_floor` 1 in place of 0.75 | 1.30 | 44 |
| `incast_target` 1 in place of 0.45 | 1.26 | 19 |
| both | 1.21 | 15 |
| a floor of 1.5 | **1.12** | 1 |

The last also halves the drops, which we had not expected. We built it for wide operations on buffers of under 64 packets. Then we ran steps of 70 to 100 MB beside a lossy link, a blackhole and a host's cable at half its rate.

| over the ideal; the longest overload in ms, of which 2 are promised | the scenario, on a fresh seed | 4 racks of 16, with faults | 2 of 32 | 2 of 48 |
|---|---|---|---|---|
| as it ships | | 1.29; 0.2 | 1.27; 0.1 | 1.32; 0.2 |
| twice the floor | 1.12; 0.9 | 1.14; **4.2** | | |
| as much as the cables and the buffer hold, up to 4 packets | 1.25; 0.2 | 1.19; 0.2 | 1.18; **3.8** | 1.20; 0.4 |
| twice, up to 4 packets, and not to a cable that is known to be slow (dd24449f) | 1.13; 1.0 | | 1.26; **3.9** | 1.26; **3.0** |
| a floor of 1 and the whole target (c2d7b94b) | 1.26; 0.5 | 1.15; **2.8** | 1.20; **3.9** | 1.21; 0.7 |

Each breaks that promise, and the scenario itself, with steps of 1 ms and no fault, cannot show it. Which link is overloaded was not traced. A floor that gives way once drops have lasted for a millisecond is the next thing to try.

## A faint loss

`sim-faint-loss` takes 1.13 to 1.16, against a limit of 1.13. In its worst step ports send data 92% of the time and control packets 6%, where a sound fabric's take 2%. That step has 60 probes and 10 tail probes for 100 of data.
Half of the hosts have finished after 1.12 ms, and the last after 1.16.

| the first two steps | |
|---|---|
| as it ships | 1.163, 1.128 |
| senders report no loss of data | 1.154, 1.134. Probes hardly fall, so they have another source, which was not traced |
| 8 slots at a time, and tail probes only at a stream's end | 1.175, 1.148 |

So the probes stand in the way. A smaller budget for them was not tried, since it would find real faults later.
