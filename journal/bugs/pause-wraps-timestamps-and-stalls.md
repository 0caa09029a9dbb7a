# After a pause of 35 to 68 s, a step idled for up to 50 s more

> **Bugs of 0.4.0.**

**Found by** an outside test of the transport, `repro_pause_wraps_timestamps_and_stalls.py`.

**The cause.** A timestamp wraps every 69 s. So a reference packet that had waited for 41 s seemed 28 s early, and became the base for delays. Every later packet then seemed to have queued for 28 s.

**The mend.** The sender dates each reference by the acknowledgement's echo, on its own clock, and ignores one that is over half a period old. That covers a paused switch too.
Probes had the same wrap in four places, which now use `Timestamp::age_at`. It costs nothing.

**The test** is `Delays.AreNotSpoiltByAReferenceThatWaitedOutAPauseOfAnyLength`.
