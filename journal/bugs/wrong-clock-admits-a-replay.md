# With a wrong clock, a restarted host accepted a recorded packet once more

> **Bugs of 0.4.0.**

**Found** by a reading of the code.

**Cause.** A first dated packet is believed if its date is after the receiver's start. If the sender's clock is ahead, or the receiver's is set back, a packet that the last run accepted passes that test.

**Mend.** The daemon keeps the latest date that it has accepted from each host in its table of records. The next challenges a packet that is no later, and the response exposes a replay.
To challenge every first packet would have cost the first news of a failed link a round trip.

**Cost.** A row of 64 bytes for each peer, written in memory for each dated packet. Older releases ignore the rows.

**Test.** `FreshnessTest.NoWrongClockLetsARestartedHostAcceptAPacketAgain`, which fails without the mend.

**Left.** The table does not outlast a reboot. A host with no memory cannot tell that replay from a first packet under a right clock, since they are the same bytes, and only the round trip could. No result can change.
