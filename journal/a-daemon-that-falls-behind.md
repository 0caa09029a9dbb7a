# A daemon that falls behind must be able to catch up

> **State and trust.** Holding a late packet cost more than serving it, so a slow receiver never caught up.

**The problem.** A test in which a receiver has a thousand transfers failed now and then under ThreadSanitizer, which makes a daemon many times slower. It was tempting to
blame the sanitizer and lengthen the timeout. But a loaded host is slow in the same way, so we repeated the test under load until it failed, and found three causes.

| cause | why it showed only in a slow daemon | mend |
|---|---|---|
| A window's floor was worked out once, from the round trip of that moment | A window that began during a stall kept a floor above its later ceiling. With checked containers `std::clamp` then ended the daemon, and without them the window could not shrink | Neither bound is stored (`c50425d`) |
| Each transfer repeated its offer by its own timer | The receiver got 12,000 offers a second, and answering them left no time for the bytes | A host's transfers share one rate, within what their timeouts allow (`a5c03ef`) |
| A control packet that seems [stale](replays.md) is held, and the oldest was dropped from the front of a vector | To a daemon that is a second late, every packet seems stale. Holding one then cost more than serving it, so the daemon never caught up | A queue, which drops its oldest in constant time (`a5c03ef`) |

With all three, the test passed four runs of four under ThreadSanitizer, at a load average of about 100 on 32 cores. Its limits and timing were not changed.

**The rule that we took from it:** the path that handles lateness must be cheaper than the usual one, or lateness feeds itself.
