# Mild loss both ways

**How it showed.** A cable that lost 0.5% each way went unreported on three seeds of four.

**The cause.** Its own loop loses 1%, which was too much for gray, while each direction's detours lose too little to fail.

**The fix.** 5,600 probes that fail neither direction decide for gray, if the loop loses at most 1.2%. It is now reported on four seeds of four, and on processes within 3 to 7 s.

**The test** is `LinkTrouble.ACableThatLosesALittleEachWayIsReported`.

**The cost.** None was measured. A lossy link behind a slow one, or under duplication, is still found late.

**A second reader** tried a one-way loss of 1, 1.2 and 2% after half a second of clean traffic at 10 Gb/s, on one seed. Data left the link after 36, 13 and 3 ms.
