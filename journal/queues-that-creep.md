# Queues that creep

> **Placing packets.** An excess of 1% is the longest overload of all. Senders pause together, timed by the queue that they share.

**The problem.** At `8f8b5cc`, 50 of the first 384 drawn worlds (`tools/worlds.py`) had a link that was offered more than it can
carry for longer than 2 ms, and 7 had a step over 1.3. We printed the load, the probes' part of it and the queue for each bin of
every long overload. None was a herd. The excess was 0.1 to 3%, and had three shapes:

| where | excess | cause |
|---|---|---|
| a prober's last hop | 1 to 2.5% | Its probes return on top of data at full rate. |
| a link between switches, as a step starts | 2% | The pacer allows 2% more than was delivered, until the window's target is reached. |
| the link after a full one | 0.1 to 0.5% | A standing queue holds one link at exactly 100%. Acknowledgements join at the next, and the queue moves there. |

A window acts when the queue reaches its target, about a third of a round trip. At 1% that takes 30 round trips, which with
50 us of jitter is 3 ms. In the third shape the delay that the sender sees does not change at all.

## What we tried

| option | worlds | with an overload over 2 ms | median worst step |
|---|---|---|---|
| `8f8b5cc` | 384 | 50 | 1.070 |
| Every 600 us, pause for 1.5 times what the queue has *grown* | 384 | 20 | 1.068 |
| A quick pacer alone (below) | 288 | 33 | 1.066 |
| Every 800 us, pause for 1.2 times the *whole* queue, counting from the start of the step; and the quick pacer | 288 | 2 | 1.069 |
| The same, but each sender counts from a random time | 288 | 13 | 1.067 |
| **The same, counting from when the sender saw the queue appear** | 288 others | **0** | 1.069 |

We expected growth to be the right signal, since a queue that only stands costs no pause. It cured the first two shapes, and left
the third exactly as long as before, with any gain from 1 to 4 and any period from 250 to 800 us. That is how we found the third.

The pause must exceed the queue, or the link never rests. On the 24 hardest worlds a gain of 1 left two overloads, and 1.2 none at
a median of 1.073; 1.5 cost 1.09, and 2 cost 1.11. A period of 1.2 ms or more let overloads back in. The queue that counts is the one
that all paths share, since the weights already deal with the others.

The fourth row worked by luck. All senders start a step together in these worlds, so their pauses fell together. Real ranks are
late and real clocks drift, and the fifth row shows what is left then. Senders have no common clock, but they do have a common
queue. Counting from its appearance, and from random starts, 3 of the 24 hardest worlds still had an overload. Those 24 include the fifth row's 13.

`--set pause_gain=0` turns the pauses off. Where a round trip is 400 us or more they could not come in time, and there are none.

## The pacer was too careful where it was not needed

With pauses, two worlds went from 1.22 and 1.29 to 1.35 and 1.44. We blamed the pauses, and tried other measures of the queue in
vain. The cause was the pacer, which climbs back from each dip by 2% in two round trips. With no pacer they took 1.21 and 1.29,
pauses and all, and their overloads were *shorter*: a large excess reaches the window's target at once.

The 2% is needed only where a round trip is as long as the promise. So the excess that the pacer allows now grows with the inverse
square of the round trip, from 2% at 500 us to a doubling at 70 us. Growing it in plain inverse proportion left four overloads in 288
worlds, where the square left two.

## A stream that could not fill its link

Five of the slow worlds ran at 800 Gb/s with 50 us of jitter, where a round trip holds 2,600 packets. A stream could have 2,040
outstanding. The receiver's bitmap is now a quarter of a payload, up to 8,184 slots, and those worlds keep 1.3. It is not simply larger
everywhere, because an acknowledgement carries it, and must fit an MTU of 1,500 where data does.

    tools/worlds.py build/weft 0 384

## T6: pauses out of step (mended in part)

**How it showed.** In the review of `9d21989`, most drawn worlds that missed had a link overloaded by 0.2 to 2% for 2 to 8 ms, with no drops.

**The cause.** A pause empties a queue only if all its senders take it together. Once out of step they used each other's pauses, and found their phase again only when they saw no queue, which then never happened.

**The fix.** From 900 us after it last saw no queue, a sender keeps to 0.9 of its packets that were not queued, until it sees none again. This hold may outlast a period, so all senders meet in it.
On 19 seeds of 20 of the review's case the longest overload is 1.4 to 1.8 ms, where every seed tried had 2.1 to 6.3. **The other has 3.1**, which is not traced: `tests/open_bugs/standing_queue_overloads.py`.

**The test** is `Performance.SendersThatAreOutOfStepStillEmptyAStandingQueue`. **The cost:** its step takes 1.09 in place of 1.07, and `sim-slow-links` 1.12 in place of 1.08.

**What failed.** The first version took `sim-faint-loss` to 1.97. It counted the gaps between short rounds as a standing queue, and then held a new round to the few packets that it had in flight. A silence now starts the count afresh.
And with spare paths it took `sim-few-paths` from 1.12 to 1.24, probably because senders in one queue do not share their others, so that some held back for the rest. There, and for queues under 4 us, senders only pause.
Where others took the room, a hold cut a sender's rate by the whole queue, and `sim-slow-links` took 1.24. So it leaves 0.78 of the rate. At 0.87 the queue drained too slowly, and 5 seeds of 6 missed. At 0.65 one of 20 still did.
