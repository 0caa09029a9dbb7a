# An `apply` swaps the only working spine for a dead one

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P319, and is **open**.

**How it showed.** One unforced `weft cabling apply` removed the only spine and added one that was dead. It said that what it removed was safe to unplug. In two steps, 5 s apart, the removal is refused.

**Cause.** Hosts probe only the cables that are in force, and the check for a last path takes a link without a verdict for sound.

**Mend.** None has been tried. To refuse whatever leaves two racks only new cables would also refuse sound changes, such as the replacement of a leaf. A mend would have the hosts prove the new paths before `apply` answers.

**Test.** `tests/open_bugs/apply_swaps_in_a_dead_spine.py`, expected to fail.
