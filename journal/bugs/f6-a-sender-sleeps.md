# F6: a waiting sender slept through its receiver's restart

> **Bugs of 9d21989: the transport.** A waiting sender slept through its receiver's restart.

**How it showed.** A send with a timeout of 600 s had waited for 20 s when its receiver's daemon restarted. The receive then stalled for up to 37 s, or failed if its timeout was short.

**Cause.** The restart lost the open that the receiver had kept, and the pause between opens had grown to a sixteenth of the sender's own timeout.

**Fix.** The pause is at most a second (or 100 round trips, if that is longer). A receiver's timeout may be shorter still, so its progress query now brings an open at once if it has not accepted the stream.

**Test.** `ASenderThatHasWaitedLong.SoonFindsItsReceiverAfterARestart`, with a receiver's timeout of 0.5 s and of 600 s.

**Cost.** A waiting stream with a timeout above 16 s sends an open each second, where it sent fewer.

**A second reader** found no fault by reading. Receivers that were restarted at random under deep queues, on one lane and on three, caused no timeout.
