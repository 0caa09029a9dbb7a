# A departed caller sets the pace

> **A hang.** A send that was tried again with a timeout of 60 s neither ended nor timed out, on a busy machine.

Seed 1 of the audit found it. A client sent a file with a timeout of 10 ms, and left while its daemon was paused. The send went on, as one that nobody waits for. Another call then joined it, and was still waiting 135 s later.

A send went by the shortest timeout of its callers. A hasty caller that waits soon lapses, but one that has left lasts a day. So each stream had 9 ms, which the machine was too slow for.
And a wake that is late by half that timeout passes for a pause of the daemon, so the 60 s began anew each time.

Now only those who wait set the pace, if any does. `OneThatHasLeftDoesNotSetThePaceOfOneThatWaits` hangs without that.
The audit's daemons were gone before anyone looked, so the cause rests on its history and on that test. The rule is as in 0.4.1, which was not tried.

## What is left

A send that has only such a hasty caller still goes at that pace. If nobody waits, it may get no further until the machine is quicker, or another call joins it.
If its caller waits, the timeout can come late: the first call had lasted 1.6 s when its daemon was paused.
