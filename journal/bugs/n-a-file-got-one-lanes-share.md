# A file got only one lane's share of the link

> **Bugs of 9d21989: health and steering.** The tenth that is left to probes paced each lane to its own part of the link.

**How it showed.** A second tester tried the tenth of the last hop that is left to probes ([T9](t9-overload-on-processes.md)), before its release. On processes at 600 Mb/s with four lanes, a file of 32 MiB took 2.1 s, and 0.5 with 0.3.2.
Simulated with eight lanes, files and small operations took up to nine times as long.

**The cause.** Each of K lanes paces as if the link had 1/K of its rate. Files and small operations use the first lane alone, which in a healthy fabric had not been paced at all.

**The mend.** Only a daemon with one lane leaves the tenth. **Test:** `Lanes.LeaveTheLinkToAFileWhereFeedbackIsSlow`. **The cost:** with several lanes, last hops are as full as in 0.3.2.

**What held.** With one lane, sums and files on processes took about a tenth longer, also with kernel switches and with a tick of 1 ms. In simulation two jobs shared a host as before, and no sound link was blamed.
But at 10 Gb/s with 80 us on each cable, the tenth takes a ring from 1.26 times its ideal to 1.36. So the tenth now goes by the link's rate alone, and not by the round trip.
