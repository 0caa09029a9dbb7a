# The contenders of a leaf

**How it showed.** With two of a leaf's four cables down, an all-to-all offered the others 115 to 140% for as long as it lasted, 6 ms, with thousands of drops.

**The cause.** A destination's first window, and its floor, were shares of the receiver's own link. Eight receivers behind two links were sent more than those carry, whatever was dropped.

**The fix.** If a receiver has several senders, their number is multiplied by a leaf's hosts over the usable paths. The longest overload is now 0.4 ms, as with no failed link.

**The test** is `LinkTrouble.AnAllToAllDoesNotOverloadTheLinksThatALeafHasLeft`.

**The cost.** On an oversubscribed fabric an incast to one host starts with smaller windows than it needs. That was not measured by itself.
