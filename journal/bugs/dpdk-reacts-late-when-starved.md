# Under DPDK, on slow links and a busy machine, data can stay on a failed link for over 5 ms

> **Bugs of 0.4.0.**

**Found by** the outside check's `reaction`. It is **open**.

**How it showed.** At 200 Mb/s, and a load of 50 on 32 cores, one seed of five took 5.4 ms.

**Cause.** By arithmetic, queues and hops leave about 2 ms for waiting for cores. [A receive queue for each class](../dpdk-lanes.md#a-shorter-queue) did not mend it.

**Test.** `tests/open_bugs/dpdk_reacts_late_when_starved.py`, expected to fail. It showed nothing in two runs, since busy loops alone are not enough.
