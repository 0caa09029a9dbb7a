# A path with a long queue was reported as passing no data

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, on kernel switches. It breaks P303 and P307.

**How it showed.** Foreign traffic kept 25 ms in a link's data queue, which dropped nothing. Beside all-reduces of 8 KB, `weft status` said within 3 s that the path "passes probes but no data", and a drain was refused. Planes showed it too. Calls of 2 MB and a queue of 8 ms did not.

**Cause.** [The mend for stuck queues](stuck-queue-goes-unnamed.md) counts a scout as missing once its stream's data has arrived another way. This queue outlasts every short stream, and a scout of a stream that has ended gets no receipt.

**Mend.** A silence that has lasted a quarter of a second is checked with packets of no stream (`SilenceChecks`): a full-size reference in the priority class, and a full-size scout in the data class, on the same path. The peer answers both. An answer to the scout ends the silence, which is reported only after a second. So only a queue of over 0.75 s can still pass for a stuck one.

**Cost.** A new use of two kinds of packet, with a stream id of 0. A peer of 0.4.0 counts them as rejected and does not answer, so a long queue towards it is reported as before. A lane sends two full packets about four times a second on a path with such a queue, and never takes over 2% of the link for checks.

**Test.** `SilentPath.AQueueThatOutlastsEveryStreamIsNotReported`, which fails without the mend.
