# F5: in a large group, progress on most hosts was never heard

> **Bugs of 9d21989: the transport.** In a large group, nobody asked most hosts about their progress.

**How it showed.** 288 hosts that all waited for one another timed out while earlier operations still advanced on the last host.

**Cause.** An idle operation asks 32 peers at a time, eight times in a timeout, and every host began with the lowest numbers. Nobody asked any but the first 256.

**Fix.** Each host goes round its peers in an order of its own, given by a hash. Every peer is then asked by about 32 others each time, and they pass the news on.
A fresh shuffle each time would also do that, but could leave a peer unasked in a group that one round covers.

**Test.** `ALargeGroup.HearsOfProgressOnItsLastHosts`, in simulated time. It was not run with real processes.

**Cost.** None.

**A second reader** read the change and found no fault in it.
