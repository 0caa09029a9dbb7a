# A restart behind a crawling cable

> **Bugs of 9d21989: health and steering.** Dead packets held new ones up for a whole timeout.

**How it showed.** A sender's daemon restarted while the receiver's cable ran at 5%, and a message with a timeout of 2 s failed. The black-box audit found it, and the review of `9d21989` reproduced it.

**The cause.** The leaf still held a window of the old streams' packets from each lane. They are no progress, and the new packets waited behind them.

**The fix.** While a receiver answers but gets no data, the sender sends one missing slot in the priority class in each quarter of the timeout. That is real progress, so no timeout changes its meaning.
It stops after 128 buffers' time, or a last path that drops all data would creep on for ever and give no error.

**The test** is `SurvivingPath.CarriesNewDataPastThatOfASenderThatRestarted`.

**The cost.** At most four more packets in a timeout for each stalled stream. The old packets must still drain: the message takes 11 s, against 5 without the restart.

**What failed.** The copy first waited among the control packets, with its path chosen. A host that woke from a freeze could then have sent it on a link that had failed meanwhile.

**A second tester** ran the original script on processes after these mends. All four restarts completed, in about 12 s against 5 s without one.
