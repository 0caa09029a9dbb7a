# Forwarding made a large call crawl, so that it neither ended nor failed

> **Bugs of 0.4.0.**

**Found by** an outside test of [forwarding for stalled streams](stale-verdict-stops-forwarding.md), which caused it. It breaks P31 and P251.

**How it showed.** On two planes, host1's port in one and host2's in the other dropped the data class. A step of 16 MB with a timeout of 2 s was at 78% after 40 s. Before that change it left one of the two out, and ended in 6 s.

**Cause.** A stuck queue gets no verdict, so the plan stays. After each wait a third host forwards a few packets. They end the stall and renew the timeout, and the next few need another wait.

**Mend.** A stream whose opens are answered is forwarded only if its host sends and receives at most 1 MiB in the call, and only for two timeouts from the call's start. The step above ends in 5 to 6 s again, also with two lanes or with one of the ports dead.

**Test.** `ThirdHost.KeepsNoCallCrawlingBeyondAFewTimeouts`. Without the mend its sum of 4 MB takes 13 timeouts.

## Still open

The cost is that an all-reduce of more than about 100 KB times out again beside such ports, although other hosts reach both (P98). So does a smaller one that begins to move only two timeouts after its start. `tests/open_bugs/stuck_ports_part_two_hosts.py` shows the first.

Forwarding at any size was the attempt on it, and gave the crawl. Forwarded data brings no receipts, so nothing paces a large stream through a third host. A mend would plan the call without the pair, which needs a verdict on a stuck queue. That was not tried.
