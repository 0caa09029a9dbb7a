# A leaf that keeps up on stolen cores

> **The two drivers.** A busy switch takes its ticks on several threads, late packets cross in time that their link had left idle, and links between machines send fewer datagrams. All are gains of the testbed, and none of the product.

## The problem

At [full size](full-size-with-shipped-settings.md) a rack spends 7.5 core-seconds of a call on its leaf, 4.7 on its ranks and 8.5 on the tunnel between machines. The call should take 8.6 s.
The leaf had one thread, and the hypervisor withholds up to 70% of a core. A switch also made a late packet queue behind all that had come after it.
So each freeze of a host cost link time for good, and its backlog could overflow a queue that was never full.

This is `perf record` over one rack of 32 hosts at 250 Mb/s, with a tick of 8 ms, on four cores. The floor is a bare loop that sends and reads the same datagrams on 32 pairs of sockets, on one core.

| core-seconds for each GB | the leaf | a daemon's driver | the floor |
|---|---|---|---|
| sending | 0.62 | 0.44 | 0.33 |
| of that, the kernel's clearing of new pages | 0.27 | 0.18 | |
| of that, its copy | 0.18 | 0.07 | |
| receiving, nearly all of it the copy | 0.22 | 0.19 | 0.15 |
| all else | 0.14 | | |

The leaf's datagrams are nearly full, and it copies nothing in user mode. So two thirds of its time is three passes over each byte that a UDP socket makes, and **its cost for each byte did not fall.**

## Freezes

That rack sums 32 MiB, for which the ideal is 2.08 s. A preloaded library deals the nodes' threads to eight pretended cores, and withholds 69% of each in random slots of 10 ms.

| | seconds for a call | packets dropped |
|---|---|---|
| before (one run) | 9.5, 7.4 | 1.6% |
| turns on four threads (three runs) | 4.0 to 5.6 | 1.3 to 2.2% |
| and idle time for late packets (two runs) | 2.9 to 3.8 | 0.03 to 0.2% |

**Threads.** They take the switch's ticks in rotation under one mutex, and let go of it while the kernel copies. Nobody waits for a thread that has lost its core: it holds up one direction of one port, unless it had the mutex.
There are no more turns or datagrams than before, and a switch that is busy under half of the time uses one thread. A fork and a join in each turn would have waited for the slowest core.

The first trial took 33 s, through a fault of the library: it let a frozen thread be handed the mutex, which a real one must run to take.
On 2,048 real hosts the threads alone took a call from 20 s to 18. We had expected more, but there a starved machine is short of cores in all, and not on one thread.

**Idle time.** Each port remembers the spans in which it carried nothing, for as far back as packets are dated. Late data takes them from its own time of arrival on, and joins the queue only if there are too few.

## What is faithful, and what is not

- Each moment of a link's time is used once, and never by a packet that came after it. So no link carries more than its rate in link time, and no call beats its ideal. On the real clock, a process that wakes still hands on its backlog at once.
- Faults, load meters and counters see a late packet at its true time. A slowed link charges it the slowed time.
- A late packet gets what the others left, where a real queue would have shared the delay among them all. It may be split over several idle spans.
- It is not counted against the buffer. So an overload that begins and ends within a freeze drops less than it would have. Before, it dropped packets with no overload at all.
- The priority class takes no idle time, since its trains measure a link's rate. Nor do fast links, whose switches [wait for late packets](one-watermark.md).
- A host that was frozen with a full window still loses that time, as does any node that is frozen for over a quarter of `stall_allowance`.

## Fewer datagrams between machines

At full size 3% of the bytes cross the spines, in about one small datagram a tick on each link, and the tunnel takes some 55 us for each. A busy link now holds a part-filled datagram for up to `far_tick`. Its packets keep their dates.
A link that has been quiet sends 16 at once. Only the packets of streams wait, so probes and news are as prompt as before. The emulated cable tells them apart by their kind, and the switch still does not.

| 4 leaves of 16 hosts and 16 spines, at five addresses; three calls of 32 MiB at 125 Mb/s | datagrams from spines | a call, s | 2% of loss or corruption is named after, s |
|---|---|---|---|
| no waiting | 70,700 | 4.5 to 4.6 | 2.3 to 7.2; median 3.7 of 10 |
| **32 ms** | 36,400 | 4.5 | 2.8 to 14.4; median 4.1 of 10 |
| 64 ms | 27,100 | 4.5 to 4.9 | |

No packet was sent again without a fault, and a longer `hop_delay` changed nothing, so it stays. The price is up to 32 ms at each of two hops, for small calls in quick succession on such machines.
At full size the tunnel and the rest fell from 10 core-seconds a call to 5.6, and a spine's machine from 11 to 7, along with other changes. But hosts there measure a round trip of 180 to 270 ms, and all count as overloaded.

## The ranks

Their noise was made one word at a time. The same values now come from vector instructions, and every byte is still compared.

| core-seconds for each GB of a tensor | filling | checking |
|---|---|---|
| before | 0.55 | 0.65 |
| AVX-512 | 0.11 | 0.11 |
| AVX2 | 0.26 | 0.31 |

## What did not pay

| | the leaf, core-seconds for each GB | daemons |
|---|---|---|
| as it is | 0.82, 0.76 | 2.12, 2.05 |
| the leaf lends its pages to the kernel with `vmsplice` (ef05f880) | 0.63, 0.64 | 2.17, 2.25 |
| huge pages for all heaps | 0.94, 0.85 | 2.09, 2.11 |
| both | 0.65, 0.63 | 2.18, 2.09 |

Lending spares the clearing and one copy. But a datagram then holds four packets and not six, and its reader finds colder memory. The kernel also never says when it is done with a page, so each link would need acknowledgements of its own.
`MSG_ZEROCOPY` was not tried, since Linux copies such pages on loopback. Nor was `recvmmsg`: entering the kernel is a small part of a read that copies 54 KB.

Two more were tried on cores that other work shared, with two runs each, so a small gain would not have shown. The commits before "Take out two changes to the testbed" have them.

| seconds for a call of the rack, with an ideal of 2.08 | without | with |
|---|---|---|
| eight threads for four, with 69% withheld | 3.5 to 5.0 | 3.2 to 4.6 |
| no rest for a host that is behind its link, with 69% withheld | 3.4 to 4.4 | 3.2 to 4.3 |
| the same, with nothing withheld and a tick of 16 ms | 2.4 to 3.6 | 2.3 to 3.3 |

A tick of 16 ms cost the daemons and the leaf about a tenth less than one of 8 ms. With the last change it is the next thing to try at full size.
