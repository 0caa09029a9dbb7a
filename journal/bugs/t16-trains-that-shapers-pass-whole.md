# Trains that shapers pass whole

> **Bugs of 9d21989: health and steering.** On kernel switches a cable that crawled both ways was not found.

**How it showed.** On kernel switches a cable at 4% both ways went unmarked in three runs of three, and a step took twice its ideal.

**Two causes,** both seen by printing each train's gaps.

1. Where the NIC groups packets, a train went to the kernel as one message, and a shaper passes a message whole. Only a second slow hop spread it. So the cable's own loop
   measured 4%, but each direction's detour measured the full rate, and neither direction was blamed. Switch processes shape each packet.
2. An idle token bucket passes three probes of a train of four at once. The one long gap that was left was discounted as a stall, so a link that had been marked passed its probation.

**The fix.** Full-size probes go to the kernel one by one. And if only the end of a train is held back, the later trains get a lead-in of their own length, which is not timed.
Both directions were then marked in three runs of three, after 0.7 to 1.2 s, and the worst step took 1.09. With the first half alone, four times as many packets met the slow cable.

**Wrong guesses.** Bisecting had pointed at e3ef784, which has nothing to do with rates. And the second cause was first taken for the only one; mending it alone changed little.

**The tests** are `SendQueue.ATrainOfProbesDoesNotSinceAShaperWouldPassItWhole` and `RateMeter.FindsTheRateOfATokenBucket...`. `test_a_cable_that_crawls_both_ways_is_blamed`
covers the whole on kernel switches, though the old code may pass it by chance.

**The cost** is more of the processor for full-size probes, which was not timed. An idle shaper whose burst holds more than a whole train still hides its rate.

**A second reader** read the change and found no fault. Switching it off (the lead-in) changed nothing in drawn worlds 6 and 11.

**The fix brought a new bug,** which [the outside check](../the-outside-check.md) found. With the settings for 100 and 400 Gb/s, a send takes many times as long as a packet, so the sender itself spread
the train, and sound links were failed as too slow: 8 in a minute. Probes now go one by one only where a packet takes 16 us or more, which is up to about 2 Gb/s. Faster links are measured as in 0.2.0.
Real switches forward packet by packet and need no more, but a kernel shaper on such a link still hides its rate. `storm_shipped` in the audit shows it, and so do `SendQueue.OnAFastLink...` and `tests/open_bugs/shaper_hides_a_fast_slow_link.py`.
