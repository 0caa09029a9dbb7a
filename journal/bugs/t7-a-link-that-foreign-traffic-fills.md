# T7: a link that foreign traffic fills

> **Bugs of 9d21989: health and steering.** Drops were ignored while all queues were long. Behind very shallow buffers that was not enough.

What this leaves open was [mended later](../overload-by-fewer-rules.md).

**How it showed.** The review of `9d21989` found overloads of 3 to 6 ms on a link that foreign traffic filled to 90% or more, under halving-doubling and under an all-to-all.
[An earlier attempt](../shallow-buffers.md#an-attempt-at-t7-that-was-not-kept) was not kept.

**The causes.** Drops were ignored while all queues were long, which under an all-to-all is always. What a drop took from a weight was given back by the leak and the delays, and had to be learnt again for each leaf.
And windows still counted the crowded link as a whole one, so the others overflowed too, and no path stood out.

**The fix.** A path whose drop rate stands out gets a cap on its share. The cap rises by packets and not by time, so many slow senders come to rest at as low a loss as a few fast ones.
Drops on the way to two leaves cap the uplink for all. Windows count only what the caps leave. [The protocol](../../docs/protocol.md) has the figures.

We drew 60 fabrics with buffers of 64 to 512 KiB, foreign traffic of 85 to 97% on one or two cables, and all-to-alls, rings or halving-doubling. We tuned on the first 30.

| | overloads over 2 ms, of the first 30 | of the other 30 | the longest |
|---|---|---|---|
| 0.3.1 | 12 | 14 | 8.0 ms |
| with caps | 3 | 5 | 3.6 ms |

The second row was measured before the last change to [holds](../queues-that-creep.md#t6-pauses-out-of-step-mended-in-part).

**The tests** are `Performance.AnAllToAllLeavesAnUplinkThatForeignTrafficNearlyFills` (4.4 ms before, 1.1 now) and `Performance.HalvingDoublingLeavesALinkThatForeignTrafficNearlyFills` (6.4 and 1.5).

**The cost.** Those 30 steps take 0.02 longer on average, and `sim-small-buffers` goes from 1.22 to 1.29. A cap that has fallen all the way needs about 4,000 laps of the paths to rise again,
which is 10 ms for eight paths at 100 Gb/s. That would be seconds on slow links, so where feedback takes 500 us or more a drop lowers the weight as before.

**What failed.**

- Cutting a cap for long delays as well as for drops. Overloads fell to about 1 ms, but hosts' jitter passed for queues, and steps took up to 1.6.
- Deeper cuts, or the old cut of the weight beside the cap. The load that leaves one path overflows the next, which is cut in its turn, and steps took up to 2.
- Raising a cap by a fixed step. The least share then doubles with one packet, and a link with 3% to spare stayed overloaded for 6 ms.
- Pacing by the caps: no gain.

**Still open.** With a buffer well under a round trip, overloads of 2 to 4 ms remain. In `tests/open_bugs/nearly_full_link_overflows.py` they come on most seeds at 95%, and on one of five at 85%.
With a buffer of one round trip, 11 seeds of 32 have 2.1 to 4 ms in 0.3.2 (`tests/open_bugs/crowded_link_overflows.py`).
Each new sender must lose a few packets to learn. And the drops set off probes, which take 2.3% of that very link. Next to try: no probes for drops on a path that is capped.

**A second tester** ran 40 all-to-alls on a sound fabric with 64 KiB buffers at 100 Gb/s. The first took 1.21 times its ideal and the last ten 1.65, where 0.3.1 has 1.22: drops by chance wore the caps down.
A cap was cut from the path's share of the moment, and the allowance for chance shrank with that share. Now it is cut from the cap, and the allowance is fixed, which gives 1.23. The figures above are from before this change.
The test is `Performance.ChanceDropsOnASoundFabricDoNotSlowLaterSteps`. To let caps rise more freely did not mend it alone, and with the new cut it brought back an overload of 11 ms.
