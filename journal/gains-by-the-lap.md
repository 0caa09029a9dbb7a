# Steering's gains, for a host with many peers

> **Placing packets.** A host with 31 peers samples a path once in many round trips. Its gains now count in half a lap of the rotation, if that is longer than a round trip.

## The problem

On a healthy fabric with full uplinks and 31 peers for each host (`scenarios/wider/sim-many-peers.toml`), plain rotation took 1.087 of the ideal, and Weft's feedback 1.117.
The gains assumed that a path is sampled every round trip. There a **lap**, in which each path to one leaf is used once, lasts several, and every sample is acted on for that long.

The weighted rotation already measures delays in a unit that grows when feedback is late. So the question was only what else should lengthen that unit.

## What was tried

All is simulated, on each file's own seed. `full-uplinks` is 1,024 hosts on four planes, in which a spine and a leaf die. The last two columns are halving-doubling, which has one peer at a time and should not change.

| the unit is at least | many-peers | full-uplinks | wider/oversubscribed, and its overload | wider/small-buffers |
|---|---|---|---|---|
| as before | 1.117 | 1.268 | 1.143, 0.7 ms | 1.267 |
| a quarter of the last lap, by the clock | 1.116 | | | |
| half of it | 1.089 | 1.210 | 1.128, 1.5 ms | 1.299 |
| all of it | 1.089 | | | |
| as before, but the present delay's gain is divided by half a lap; by a whole one | 1.117; 1.133 | | | |
| half of the shorter of two laps, by the clock | 1.095 | | 1.141, 1.7 ms | 1.283 |
| the same, in packets that the host has sent to all leaves | 1.091 | 1.213 | 1.143, 0.9 ms | 1.283 |
| **the same, and no longer than if it sent to all its leaves alike** | **1.091** | **1.208** | **unchanged** | **unchanged** |

- **Scaling only the present delay's gain fails,** probably because that gain is what damps the lasting weights.
- **The clock is the wrong measure.** It also counts stalls, and the rounds that go to other peers. With half a lap by the clock, the oversubscribed scenario took 1.187 on another seed, against 1.109.
- **Without the last bound,** a leaf that gets a trickle has laps of any length. A call beside a stuck queue then took 273 ms to fail, where a test allows 250 and it had taken 167. That test rests on its seed: of eight, one took 257 ms before any change.

With the final rule, ten of the eleven other scenarios that any earlier version had changed give the same figures as before, and `wider/sim-planes-many-groups` goes from 1.164 to 1.162. Of 24 drawn worlds all keep their limits, with the same median and worst step.
The other scenarios of `wider/`, with `sim-herd`, `sim-gray`, `sim-background`, `sim-shallow-incast` and `sim-crawling-links`, were unchanged even without the bound. `sim-buckets` then went from 1.105 to 1.103. The larger ones were not run.

## What is left

Many-peers is now level with no feedback, and not better. Its aim is 1.07, and that of full-uplinks 1.15.

## Short laps count as none

Halving-doubling over 2,048 hosts takes its eleven peers one at a time, and seemed to have laps of up to three round trips. That changed `sim-buckets` a little, and its corrupting link was then found after 1.11 ms, where 0.47 had been and 1 is the aim.
Laps under four round trips now count as none, which gives that scenario its old course, and leaves many-peers at 1.091. The gains have no known part in finding a fault, so the 1.11 ms is probably the detector's own tail, which other seeds can meet. It was not traced.
