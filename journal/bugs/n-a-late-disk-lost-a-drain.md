# A late disk lost a drain

> **Bugs of 9d21989: the controller and keys.** A host dropped a saved drain that its disk gave late.

**How it showed.** A site restarted, its controller from an old backup, and every host's disk took three seconds to answer. A confirmed drain or cabling was lost for good, although all those disks held it. A tester of the operator's tools found it in 0.3.1.

**The cause.** A host waits a second for its disk, and then says that it has no copy. The controller published its old record under a new epoch. When the disk answered, the host dropped its copy for the lower version, and overwrote it.

**The fix.** A late copy with drains or a cabling that the config in force lacks is kept, in memory and on the disk. The host says hello again, and shows that copy to a controller that is known to have the other. It is merged as any late host's is.
Letting the controller wait for disks was considered: a hung disk would keep its host from joining. So was going back to the late copy, which would lift drains that were confirmed meanwhile.

**Test.** `ADrainReturnsFromDisksThatAnswerLate` and `ALateDisksCablingAndDrainsAreMergedWithWhatWasOrderedMeanwhile`.

**The cost.** No message changed. The drain lapses until the first disk has answered and a controller has heard of it. Until then that host does not save newer configs.

**A second tester** drained, undrained and applied while the disks were late, and let one late disk be stale. Every outcome was right, and nothing was reported falsely.
