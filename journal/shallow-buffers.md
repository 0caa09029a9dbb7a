# Shallow buffers behind foreign traffic

> **Placing packets.** A buffer shorter than a round trip cannot say how much too much is sent, and weights that leak came to rest in overload.

**The problem.** Behind foreign traffic that all but filled a link with a shallow buffer, an overload lasted 16 ms. Drawn worlds never
show this, because their buffers hold a round trip. So we made 18 of our own: a ring of 64 hosts at 100 or 400 Gb/s, buffers of 64,
128 or 256 KiB, and foreign traffic of 90, 95 or 97% on two links. Nine had an overload over 2 ms, and the longest lasted 28 ms.

**The cause.** Weights move with delay, counted in round trips. A buffer of 64 KiB at 400 Gb/s holds an eighth of one, so a
queue that overflows looks like a small one. Weights also leak towards even, so that old news fades. A weight comes to rest where
its queue makes up for the leak, and for a path that should get a thirtieth of its share, that takes more queue than the switch has.
The link therefore rested in overload, dropping the difference. The windows could not help: they answer only to what all paths share.

## What we tried

The longest overload in ms, and the packets dropped, in the first 12 ms of the nine that failed. Five are shown.

| | 100 Gb/s, 64 KiB, 97% | 400, 128, 97% | 400, 64, 90% | 400, 64, 95% | 400, 64, 97% | dropped in the last |
|---|---|---|---|---|---|---|
| a drop takes 1 from the weight | 1.7 | 5.5 | 1.9 | 8.8 | 8.3 | 1,816 |
| less leak: a quarter of the buffer holds any weight | 1.0 | 3.3 | 2.0 | 6.3 | 8.9 | 4,883 |
| less leak: a tenth does | 1.0 | 1.2 | 1.4 | 3.6 | 9.0 | 4,441 |
| a quarter, and a drop takes 0.25 | 0.8 | 0.7 | 0.7 | 4.9 | 5.9 | 1,431 |
| **a quarter, and a drop takes 1** | 0.7 | 0.6 | 0.3 | 1.0 | 1.3 | 743 |
| a tenth, and a drop takes 1 | 0.7 | 0.6 | 0.2 | 0.4 | 1.0 | 948 |

We tried drops first and thought that enough, since it mended the cases at 100 Gb/s. But while the leak outruns the queue, only drops
can hold a weight down, and drops need an overload. Less leak alone finds the right weight, but too slowly. A quarter won over a tenth
because it leaves the leak as it was for any buffer that holds a round trip and a bit.

Two more things went wrong on the way.

- *Stopping the leak only while a path's own queue is long* looked more exact, but left overloads of 2.5 and 7.7 ms. The queue then
  hovers at the threshold, and the link at 100%.
- In that variant, two runs of 36 collapsed, with 28,000 drops and a step of 1.27. We took the cause to be that drops come in bursts,
  so that a sound path loses several units of weight at once and overloads the others. A path now heeds one drop in each loop. On ten seeds of
  the hardest case the overload is then 1.1 to 1.8 ms, and 2.0 to 3.4 if a drop takes only 0.5.

The price is that a weight recovers more slowly after the foreign traffic ends, in proportion to the buffer, and that the worst of these
steps went from 1.10 to 1.11. `--set drop_weight=0` and `--set resting_queue=1000` turn the two halves off, and the test
`ForeignTrafficBeforeAShallowBufferOverloadsNoLinkForLong` showed each to be needed. [Caps](bugs/t7-a-link-that-foreign-traffic-fills.md) have since replaced the first, except on slow fabrics.

## An attempt at T7 that was not kept

Of 55 drawn fabrics (buffers of 64 to 512 KiB, foreign traffic of 85 to 97% on one or two cables), 18 have an overload over 2 ms. Drops are ignored while all queues are long,
which under an all-to-all is nearly always. And where they are heeded, weights come to rest where all paths drop equally many packets, and not equal parts of theirs.

We compared each path's drop rate with the others', cut the weight of one that stood out by the part of its packets that was dropped, and rested it for 3 ms if it overflowed with a small share.
Halving-doubling's overload fell from 3.4 to 5.4 ms to about 1, and the all-to-all's from 3.3 to 4.4 ms to 1.0 to 2.6. But `sim-faint-loss` went from 1.26 to 1.31, and to 1.95 with the hold
that [queues-that-creep](queues-that-creep.md) describes. That was not traced. Worse were: suspending a path at any nearly full queue (11 of 30 fabrics still missed, with steps of up to 1.75),
a cut of 1 for every drop that stands out (a chance drop empties a busy path, whose load overflows the next), and drop rates as a term in the share.
