# A file between hosts with different payloads blamed the receiver's disk

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, which restarted a daemon with another `payload` during a send.

**How it showed.** Four files of ten ended in `WEFT_TIMED_OUT`, with advice such as "check its disk", and the others in `WEFT_MISMATCH`.

**Cause.** The receiver finds that an open does not fit, fails its stream, and forgets that at once. So the sender heard of it only if another open came in between.
And two payloads can cut a short stream into as many packets. Then the opens fit, and the data was rejected in silence.

**Mend.** Until bytes arrive again, the receiver's answers carry the error code of a mismatch, and the send ends with that at its timeout. It still goes on if the hosts are made alike before then.
Data at an offset that no slot has counts as a disagreement, in any kind of stream.

**Cost.** Two bytes in such answers, which 0.4.0 ignores.

**Reproducer and test.** `FilePayloads.ASendEndsWithAMismatch`, whose two cases fail without the mend.
