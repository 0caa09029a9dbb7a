# Gray for a full queue

> **Bugs of 9d21989: health and steering.** Probes that a full priority queue dropped got a sound cable marked gray.

**How it showed.** `weft soak --replay 3093964`: "host8 called leaf2>spine0 gray", on a cable that had no fault.

**The cause.** As an all-to-all began, the priority queues on that cable filled. Probes round its own loop took 5 round trips in place of 0.16, and three were dropped.
The control does not cross those queues, and lost none. Data to five leaves was lost too, and then one lost probe is enough for gray.
The same seed [showed this before](../soak-on-plain-switches.md). That mend went when [an ablation](../one-state-for-each-link.md) found it without effect, since the seed had stopped reaching it.

**The fix.** The latest loss does not make a cable gray if the probe before or after it was slower than the quickest by half a full queue.
Unlike the old excuse, this covers only that loss, and never stands in the way of failing a link.

**The tests** are `CableMonitorTest.ProbesLostAtAFullQueueDoNotMakeACableGray`, which does not depend on a seed, and the seed in `Soak.KeepsEveryPromiseOnSeedsThatOnceBrokeOne`.

**The cost.** A gray cable is named only after a loss that meets no long queue. The delay was not measured.

**A second reader broke it.** With buffers of 64 KiB at 400 Gb/s, hosts' jitter of 4 us passed for a full queue, and a loss of 0.3% was never named. The wait must now exceed half a round trip too.
Adding the measured noise did nothing, since it was zero where the probes are judged. `tests/system/test_gray_links.py` has that case.

**A wrong guess.** We suspected [the rule for mild loss both ways](t15-mild-loss-both-ways.md). It needs 5,600 probes, and this verdict came after 898.
