# Sound links and hosts blamed

> **Bugs of 9d21989: health and steering.** Busy hosts were called slow, and unshaped links were marked lossy.

**How it showed.** The outside check found both. On unshaped links under all-to-alls, sound cables were marked lossy. And on busy kernel switches `weft status` called sound hosts' links slow.

## The links

**The cause.** Probes share a socket with data, and are lost with it when that overflows. Losses beside a long queue were meant to be ignored, but "long" was half of the measured round trip.
On unshaped links that includes the same queue: the probes beside each loss had waited 23 to 98 ms, and the round trip was about 100.

**The fix.** On unshaped links the limit follows the configured round trip, if that is shorter. The all-to-alls then got no link blamed on 24 fabrics of 24, where 2 of 6 had been.

**The test** is `OverflowingCableTest.DoesNotFailWhenTheQueueHasLengthenedTheMeasuredRoundTrip`.

**The cost.** An unshaped link that loses some packets is not failed for as long as every lost probe meets such a queue. One that loses all still is.

**What failed.** To forget the probes' losses whenever the host's socket overflowed: the leaf's sockets overflow too, which no host can see.

## The hosts

**The cause.** A host times its link while packets wait, and one that is short of processor time drains them slowly. Where lanes have threads, it also counted only the first lane's packets.

**The fix.** A host times its link only once its probes have found the cable slow, and not at all if lanes have threads. Probes tell a slow cable from a busy processor.
The controller drops any other reading of a host, as from an older release, when no more have come for 5 s.

**The tests** are `BacklogMeter.AHostThatSendsSlowlyDoesNotBlameItsLink`, `DiagnosisTest.AHostThatWasBusyIsNotCalledSlowOnceItIsIdle` and `...AnIdleLinkStaysSlowIfASwitchOrProbesHaveFoundItSo`.

**The cost.** A host whose processor is the limit is no longer named, unless it enters operations late. `weft status` still shows how far steps are from their ideal.
A cable that is slow outwards is named only if probes find it, or if it fills the host's socket.

**What failed.** To name only a host that is twice as slow as most others, which would have kept the starved one. On a busy machine equal hosts differ by more than that.

## A slow cable that was no longer named

**How it showed.** A second tester slowed a host's cable to 10 or 25% on kernel switches at 0.4 to 2 Gb/s. 0.3.1 named it within 2 s. With the fix above, 7 runs of 9 had not after 14 s.

**The cause.** Probes seldom convict a cable behind a token bucket, or while the processor is busy, and the host's own timing waited for them.

**The fix.** A host also times its link for 100 ms after its socket was full, which a busy processor does not bring about. The slow cable is named in 1 to 2 s again, and no sound one was in six runs on busy cores.
Where lanes have threads the figure is rough, as it was in 0.3.1: 10% read as 10 to 24%.

**The test** is `BacklogMeter.AHostTimesALinkThatBacksUpUntilItNoLongerDoes`.

**What held.** Slow cables on process switches, from 5 to 78%, and losses of 3 to 30% on unshaped links under all-to-alls were found as in 0.3.1.
