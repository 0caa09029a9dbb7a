# A stall of an idle daemon kept it from catching up after the next

> **Bugs of 0.4.0.**

**How it showed.** `LinkDriver.AfterAStallReadsAllThatHasArrivedBeforeItSends` failed once on a crowded machine. That test is its reproducer.

**The cause.** After a stall a daemon reads all that has arrived before it sends. To bound that under a flood, it then rests for eight times as long as the reading took. A stall during a reading that found nothing counted too, and for up to 5 s the daemon could send before it had read the news of a failed link.

**The mend.** Only a reading that found packets earns a rest. A stall during such a one still does.

**The cost.** None.

**The test.** That test now always has the first stall.
