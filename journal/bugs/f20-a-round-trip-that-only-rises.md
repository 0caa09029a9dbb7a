# F20: within one leaf the round trip only rose

> **Bugs of 9d21989: the transport.** Within one leaf the measured round trip only rose.

**How it showed.** After many pauses of a peer, a later job within one leaf timed out under 0.5% loss. Across two leaves it did not.

**Cause.** One round trip serves all destinations, so samples from the same leaf were dropped if they were below the mean. Until a sample had crossed the spines, nothing could lower it.

**Fix.** Such samples bring the mean back down, as far as the configured guess.

**Test.** `RoundTripMeter.ComesBackDownWithinOneLeaf`.

**Cost.** None that is known.

**A second reader** read the change and found no fault in it.
