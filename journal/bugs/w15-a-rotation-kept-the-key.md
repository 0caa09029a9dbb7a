# A rotation reported success and kept the key

> **Bugs of 9d21989: the controller and keys.** `weft key rotate` reported success and kept the key.

One host that had missed the last step of a rotation made the next one pass for the end of that one, so no key was drawn. The command now succeeds only
with a key that it has drawn itself, and first finishes whatever it finds unfinished. `test_stale_copies.py` shows it, for that host and for a rotation left at its second step.
The cost is that a resumed rotation is followed by a whole one.

**A second reader** tried rotations by either release's command in a mixed fabric, and read the loop for a way to succeed without drawing a key. It held.
