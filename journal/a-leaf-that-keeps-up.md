# A leaf that keeps up on stolen cores

> **The two drivers.** A busy switch process takes its ticks on several threads, and a late packet crosses in time that its link had left idle. Both are gains of the testbed, and none of the product.

## The problem

At [full size](full-size-with-shipped-settings.md) a leaf spends 7.5 core-seconds on a call of 8.6 s, all on one thread, and the hypervisor withholds up to 70% of that thread's core.
A switch also made a late packet queue behind all that had come after it. So each freeze of a host cost link time for good, and its backlog could overflow a queue that was never full.

## What each change gains

One rack of 32 hosts sums 32 MiB at 250 Mb/s, with a tick of 8 ms, on four cores. The ideal is 2.08 s.
A preloaded library deals the nodes' threads to eight pretended cores, and withholds 69% of each in random slots of 10 ms.

| | seconds for a call | packets dropped |
|---|---|---|
| before | 9.5, 7.4 | 1.6% |
| turns on four threads | 4.7 to 5.6 | 1.4 to 2.2% |
| and idle time for late packets | 2.9 to 3.8 | 0.03 to 0.2% |
