# A direction that no train had measured was called too slow

> **Bugs of 9d21989: health and steering.** A direction that no train had measured was called too slow for what its reverse explained.

**How it showed.** Seed 1205 of `weft soak --slow-disks` broke *just blame*. `leaf1>spine1` ran at a tenth of its rate, and the sound `spine1>leaf1` was failed as too slow.

**The cause.** Every train on the sound direction's detours was spoilt by other faults. Such a direction is spared if its reverse explains the cable's own loop to within a quarter.
The loop showed 10 times the nominal spread, but the reverse's quickest detour only 6.7, presumably because a queue further along had bunched its train up.

**The mend.** A direction with no measurement at all is spared if its reverse is slow, and explains half of the loop's spread. To spare it whenever the reverse is slow at all
would hide a link at 5% behind a reverse at 70%.

**Test.** `Soak.CallsNoLinkSlowThatNoTrainHasMeasured`. **The cost.** A direction that really is up to twice as slow as its reverse goes unmarked until a train crosses it.

**A second reader** showed that this can hide a link that is too slow to use: one at 9%, whose reverse runs at 15% and whose detours are all dead, is never failed. Steps took 1.11, against 1.09 before.
The trains look the same there as in the seed, so no margin can tell the two apart. We kept the mend, since failing a sound link is worse. `tests/open_bugs/slow_reverse_hides_a_slower_link.py` shows what is left, with the reverse at 13%: since 0.3.2 the case at 15% is found. With the reverse at 11%, the sound `leaf0>spine1` was blamed instead, as in [T18](t18-verdicts-among-many-faults.md).
