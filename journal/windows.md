# Windows: three of them, a steep target, and no receiver credit

> **Placing packets.** One window for each hop. Receiver credit was faster, and we kept only the reason why.

*This entry describes the design with stamping switches, up to `09204ec`.
[congestion-from-host-clocks](congestion-from-host-clocks.md) says what has replaced the stamps.*

Figures are simulated p99 slowdowns, one seed, on the files in `scenarios/wider/`.

## Three windows, not one

The design we started from has one window for each destination. In an all-to-all no stream lives for a
round trip, so such windows never learn, and an incast cannot be told from a full uplink. Switches
therefore stamp the three hops apart, and there is a window for each set of packets that shares a hop.
This was chosen on paper. A 2:1 oversubscribed all-to-all of 32 KiB parts takes 1.15 to 1.19.

## The target must rise steeply as a sender slows

Each window steers its stamp to a target that depends on the sender's own rate, so that senders in one
queue can rest only at equal rates. We began with a gentle logarithm, 0.3 + 0.12 ln(1 / rate), to leave
room for 2,047 senders in one buffer. That is fair in the end, but between 100% and 80% of the link,
where a training step lives, it pushes with 0.03 of a round trip: less than the noise. At `ef20875`:

| target, in round trips | 8 of 32 paths | 2 of 32 | `four-paths-ring` | `permutation-dead` | `oversubscribed`, thousands trimmed |
|---|---|---|---|---|---|
| 0.3 + 0.12 ln | 1.163 | 1.43 | 1.128 | 420 us | 134 |
| 0.15 + (1 - rate) + 0.03 ln | 1.079 | 1.31 | 1.057 | 402 us | 247 |
| 0.08 + (1 - rate^2) + 0.03 ln | 1.076 | 1.30 | 1.055 | 398 us | 312 |

We took the last, slightly flattened. The price is longer queues, and so more trimming, when the fabric
is heavily oversubscribed.

**What that broke.** Among very slow senders the targets hardly differ, so one could drift down to a
packet in 128 round trips and stay: `big-incast` took 1.54. A floor at half the fair share gives 1.08.

**Windows below one packet oscillated.** 255 senders at 25 Gb/s each hear once in 12 round trips, yet
answered in full, and the queue swung between trimming and empty: 1.43. Scaling the answer by the
window, down to a tenth, gives 1.18 there, and takes `big-incast` from 1.09 to 1.06.

**Shallow buffers.** Scaling every gain by the buffer made the weights oscillate (`small-buffers`
2.06), since their loop is a round trip long whatever the buffer. Now only the windows' targets follow
the buffer (`d28d2b0`): 1.29. With a buffer of a tenth of a round trip, 6% of packets are still trimmed.

## Sender windows against receiver credit

We expected credit to lose on halving-doubling, whose partners change every round. It won. Built at
`502a579`: the receiver shares 1.8 round trips of credit among up to 24 streams, first come first
served, and the last hop's window is off. Thousands of packets trimmed are in brackets.

| the last hop is governed by | `big-incast` | `four-paths` | `slow-links` | `all-to-all` | `hot-receivers` |
|---|---|---|---|---|---|
| delay alone (`--set incast_allowance=0`) | 1.475 (1,018) | 1.140 (110) | 1.189 (117) | 1.148 (52) | 1.083 (463) |
| delay, starting from the receiver's count | 1.082 (38) | 1.143 (39) | 1.181 (40) | 1.139 (0) | 1.037 (24) |
| receiver credit | 1.039 (5) | 1.121 (5) | 1.131 (4) | 1.140 (0) | 1.036 (3) |
| **delay, following the count** (allowance 1.8) | 1.091 (59) | 1.124 (16) | 1.150 (14) | 1.138 (2) | 1.035 (5) |

Credit wins because it reacts at once when a second sender starts or stops. But it must guess who will
use a grant. A sender that is paused, or waiting on its own inputs, holds its place and its share;
enough of those starve other jobs, or deadlock. Mending that needs timeouts, which stalls then trip.

So we kept the window, and gave it what made credit fast: every acknowledgement carries the number of
senders, and the window jumps with it (`e4c9a8c`). A wrong count costs a few round trips, because delay
corrects it. That recovers most of the gain except on the 2,047-to-1 incast, where credit is still 4%
better. Credit was removed in `61533cf`.
