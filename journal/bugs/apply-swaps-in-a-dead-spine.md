# An `apply` swaps the only working spine for a dead one

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P319.

**How it showed.** One unforced `weft cabling apply` removed the only spine and added one that was dead. It said that what it removed was safe to unplug. In two steps, 5 s apart, the removal is refused.

**Cause.** Hosts probe only the cables that are in force, and the check for a last path takes a link without a verdict for sound.

**Mend.** To refuse whatever leaves two racks only new cables would also refuse sound changes, such as the replacement of a leaf. Since 0.5, hosts [test the new cables with data](../testing-what-remains.md) before `apply` changes anything.

**Test.** `test_an_apply_swaps_the_only_spine_for_another_only_if_that_carries_data`.
