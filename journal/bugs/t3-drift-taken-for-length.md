# Drift taken for length

> **Bugs of 9d21989: health and steering.** Clock drift kept a repaired link unused.

**How it showed.** With two spines and a cable out for 0.6 s, every later step took 2.09 times its ideal.

**The cause.** Each reference's error went both to the stream's base and to its path's extra length, so the paths in use soaked up a part of the clocks' drift, without bound.
A path that was out stayed behind. On its return the gap looked like a queue, it was suspended, and so it got no reference to correct it.

**The fix.** `PathGroup` adds up its corrections, and takes their mean out of the paths in use whenever that reaches a sixteenth of a round trip. The lengths' sum thus stays
near zero. Steps after the repair now take 1.04, on three seeds.

**What failed.** Taking the mean out at every reference costs a pass over all paths, and failed two simulated tests of time. Both lie near their limits, and any change draws their dice anew.
The old code breaks the 2 ms of `ForeignTrafficBeforeAShallowBuffer...` on 2 seeds of 24, and that variant on 3. The 4 ms of `LostDataHastensTheVerdictOnBitErrors` were broken
on 0 and 3 seeds of 48; whether that is more than chance was not settled.

**The test** is `Paths.DoNotTakeTheClocksDriftForLength`.

**The cost.** Each step shifts the measured delays by that sixteenth, for a few references.

**A second reader** read the change and found no fault. Switching it off changed nothing in drawn worlds 6 and 11.
