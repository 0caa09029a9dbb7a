# A simulator that can do three billion packets

> **The two drivers.** Three billion packets, each checked.

**Problem.** The full-size step is 3 billion data packets, each crossing four links. The aims were a million a second on
one core, and the whole step in 10 minutes and 16 GiB on 32 cores, with one result for any number of threads.

## The design

One heap of events would hold two for every packet on every hop, and is serial. That was not built. Instead (6b6c94f)
nodes run independently through windows of one link delay. Each sorts only its own arrivals, with a bucket sort, and a
switch's port is drained only when a packet is about to join it. The order of arrivals depends on times and ports alone,
so threads cannot change it. Threads take their own cells first and then steal, and a window ends when the cells are
done, not when every thread has turned up: on a busy machine a plain barrier would wait for whoever is descheduled.

## What made it faster

The first profile showed no costly function, only cache misses: a third of the time went to writing packets into switch
queues and reading them back, and the rate fell as the fabric grew.

1. **One pool of packets for each switch** (dc246b5), in place of a ring for each port. A ring walks through all its
   memory even when nearly empty; the pool reuses the place freed last. Real switches share the change.
2. **Lent trays** (d149291). An empty tray owns no memory, and borrows what its thread emptied last. Arrivals are
   fetched two trays ahead. Shifting the segment list with `memmove` also stalled the copy that followed it.
3. **Taking turns** (ed0ea1a). Every cable has a leaf at just one end, so leaves and other nodes can leapfrog, each
   running for two link delays. That halves how often a node's cold state is fetched, and needs one tray a link, not two.

Million data packets a second, in three runs each, on an idle 32-core AMD EPYC VM (`bench/sim_speed.py build/weft`).
Start-up and planning are included. The three changes were timed together, not one by one.

| | before (cca5233) | after (fe641e9) | after, with huge pages |
|---|---|---|---|
| 128 hosts, one core | 1.30, 1.35, 1.41 | 1.38, 1.55, 1.66 | 1.64, 1.68, 1.71 |
| 2,048 hosts, one core | 0.47, 0.61, 0.64 | 0.90, 0.90, 0.90 | 0.97, 0.97, 0.98 |
| 2,048 hosts, 32 cores | 12.8, 14.8, 16.1 | 19.7, 20.1, 21.3 | 19.4, 20.9, 21.3 |

The whole of `scenarios/sim-full-size.toml` (bd2f17a, seeds 11, 12 and 13, the same kind of machine) took **194, 151 and
136 s, in 1.8 GB**. During the first, that machine's host was short of cores.

**The aim for one core is met at 128 hosts and missed at 2,048,** by a tenth. The profile there is flat, with no function
above 10%, and its peaks are first touches of a host's or a port's state: 2,048 hosts do not fit in one core's cache.

## What did not help

- **Link-time optimisation:** 4.9 to 6.7 s against 4.9 to 6.5 s without, at 2,048 hosts on one core.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) give 8% on one core and nothing on 32. The program would have
  to restart itself to ask for them, so that was left to the user. With two more settings it gains [a tenth](sixteen-thousand-hosts.md),
  so `sim`, `compare` and `soak` now do restart, unless the variable is set. `mallopt` can set only one of the three.
- **More prefetching** (each host's whole state, each tray's next place) and **turning off the compiler's SLP
  vectoriser** showed no gain above the noise of a busy machine, which was large, and were dropped.

## What is still slow

Seen on a busy machine, so only as hints. Slow links give a node one packet in a window, so nothing is amortised:
`run-crowd.toml` took 69 s on four threads. An all-to-all of 2,048 hosts has four million streams of three packets
each: 16 MiB a host took 64 s on five threads, and 4.8 GB.

With real payloads a third of the time was in the codec's copy, because g++ 12 compiles `std::ranges::copy` of bytes to
a loop where `std::copy` gives `memmove` (cca5233).
