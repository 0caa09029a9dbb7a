# The contenders of a leaf

> **Bugs of 9d21989: health and steering.** An all-to-all overloaded the links that a leaf had left.

**How it showed.** With two of a leaf's four cables down, an all-to-all offered the others 115 to 140% for as long as it lasted, 6 ms, with thousands of drops.

**The cause.** A destination's first window, and its floor, were shares of the receiver's own link. Eight receivers behind two links were sent more than those carry, whatever was dropped.

**The fix.** If a receiver has several senders, their number is multiplied by a leaf's hosts over the usable paths. The longest overload is now 0.4 ms, as with no failed link.

**The test** is `LinkTrouble.AnAllToAllDoesNotOverloadTheLinksThatALeafHasLeft`.

**The cost.** On an oversubscribed fabric an incast to one host starts with smaller windows than it needs. That was not measured by itself.

**Drawn worlds,** with this and the other changes to health and steering: 252 of the first 256 keep every limit. Worlds 6 and 212 overload a link for 2.2 and 2.1 ms, 33 reacts in 5.3 ms, and 11 has a step of 1.33.
Before, 6, 11 and 33 kept their limits; the other worlds were not run again on the old code.

**A second reader** ran those worlds on other seeds. Worlds 6 and 33 are chance: 6 overloads a link on 7 seeds of 8 with the old code and on 5 with the new, and 33 misses on one and on none.
World 11 is this fix's cost. Over 12 seeds its worst step averages 1.17 with the old code, 1.17 with this fix alone switched off, and 1.23 with it, and two seeds then break 1.3.
There halving-doubling crosses a leaf that has lost links. To apply the factor only from three senders up gave 1.21, with one seed over, and was not kept. It is open: `tests/open_bugs/small_windows_slow_a_step.py`.

**In 0.3.2** the factor applies only from five senders up. On six seeds of world 11 that takes 0.01 to 0.05 from the worst step, whose mean is 1.17 where 0.3.1 has 1.20. One seed of the script still takes 1.33.
