# Mild loss both ways

> **Bugs of 9d21989: health and steering.** A cable that lost 0.5% each way was neither named nor failed.

**How it showed.** A cable that lost 0.5% each way went unreported on three seeds of four.

**The cause.** Its own loop loses 1%, which was too much for gray, while each direction's detours lose too little to fail.

**The fix.** 5,600 probes that fail neither direction decide for gray, if the loop loses at most 1.2%. It is now reported on four seeds of four, and on processes within 3 to 7 s.

**The test** is `LinkTrouble.ACableThatLosesALittleEachWayIsReported`.

**The cost.** None was measured. A lossy link under duplication is still found late.

**A second reader** tried a one-way loss of 1, 1.2 and 2% after half a second of clean traffic at 10 Gb/s, on one seed. Data left the link after 36, 13 and 3 ms.

## A slow link hid a lossy one

**How it showed.** In drawn worlds, a link that lost 2% stayed in use for over 20 ms, on 4 seeds of 24, while another that its detours cross ran at 5%.

**The cause.** Each probe that came late by the slow link made the prober forget all its evidence, that of the cable's own loop too.

**The fix.** If the cable's own loop has overtaken a late detour, the delay was elsewhere, and only that direction's detours are counted anew. No seed takes over 20 ms now, though one takes 19.4. The median fell from 13 ms to 6.

**The test** is `LinkTrouble.AVerySlowLinkDoesNotHideALossyOne`. No cost was measured.

With 0.3.3 one seed of the 24 takes 22.3 ms, where 0.3.2 has none over 20. That was not traced: `tests/open_bugs/slow_link_hides_a_lossy_one.py`.
