# Cancelled, but seen

> **Bugs of 9d21989: files.** After a power cut, a file that had appeared could be called cancelled.

**How it showed.** A tester of the core read a file under its name, cut the receiver's power before the rename was synced, and cancelled. In 6 of 10 tries the answer was *cancelled*, which promises that the file has not appeared.

**The cause.** A receiver that found a checked file still among the partial ones took that for proof that the rename had never happened. A power cut can undo a rename.

**The fix.** The journal notes that such a file may have appeared. A cancellation then waits while it is checked and renamed again, and is told *saved*. If that cannot be done without the sender, or a newer file has the name, the outcome is *in doubt*.

**The test** is `FileEnding.AFileThatWasSeenIsNotCalledCancelledAfterAPowerCut`.

**The cost.** One field in the receiver's journal. A receiver cannot tell a power cut from a kill just before the rename, so a few sends that were rightly called cancelled or superseded are now saved or in doubt.

**A second tester** read the change, and found no cancellation that never ends, and no doubt without a restart.
