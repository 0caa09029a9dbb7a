# A slow link that was drained and repaired was still called slow

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it.

**The cause.** A port measures its speed only while packets wait, and a drained link has none.

**The mend.** While the link is drained, the status says that the figure is from before. An undrain drops it, and the next traffic measures anew. To let it lapse with time would call an unrepaired link sound.

**The cost.** A link that is undrained while still slow is named again only once it is busy.

**The test.** `ASpeedFromBeforeARepairIsNotCalledThePresentOne`.
