# Collectives and the simulator on 16,384 hosts

> **Collectives and clients.** Limits on ranks and lanes, gathers and scatters by racks, and the memory of the largest simulation.

**The problem.** A group stopped at 65,536 ranks, and four lanes became one from 8,256 hosts. All-gather and reduce-scatter ignored racks, and every call was planned afresh.
`sim-planes-full-size.toml` had never been run. Its first run took 130 GB before the first step had got anywhere.

Times are simulated, on one seed. Processor times come from a VM with three runnable threads for each core, and are rough.

## Limits

| was | is |
|---|---|
| 65,536 ranks | 262,144. A message's sequence has eight more bits, for which the wire had room. Taking them from its count would have ended a pair's messages after 134 million. |
| one lane if hosts times lanes exceed 32,768 | A gate names 262,143 streams, and more are an error. It gave up bits of its offset, so a stream of over 2 TiB is an error too. |
| 8,192 sessions | Already one for each host that has been heard, and 8,192 more. |
| a plan of 1 MiB | 12 MiB, and more is an error. |
| 512 paths in a check | An answer takes several packets. |
| 4,096 queued notices | News has so many places of its own. Questions and answers are shed when so many packets wait, and [counted](#what-a-full-queue-sheds). |
| 3,072 links and 256 states in a report | [Shares and differences](bugs/control-at-size.md#reports). |

## What a full queue sheds

At first `FabricMap` dropped messages uncounted, as the network may. We then read every sender, to see what could be lost for good.

| message | when it is shed |
|---|---|
| a verdict, announced or relayed | It never is: `Gossip` keeps it until there is room. But timers run after arrivals have been answered, so **a lasting flood of questions kept the queue full at every try, and the verdict never left.** Only news now counts against the room for news. |
| a table of several parts | **It was cut in the middle.** It now goes whole or not at all, and the next comparison of digests asks again. |
| a confirmation or refusal | The announcement has been taken in, and is repeated. |
| a loss report or its answer, a challenge or response, a path check | The trouble that prompted it prompts it again. |
| a report of an overflowing link | It is a hint, and other senders leave that link on their own evidence. |

None carries an application's bytes or outcome. The order of the queue is as it was, so nothing changes until 4,096 packets wait, and it now holds at most twice that and one message.
`weft_host_shed_messages_total` counts these, the packets that `PortQueue` sheds, and a tenant's aborts that are not announced. 60 seeds of `soak --planes` send the same packets as before.

## By racks

Each block has one relay in every other row (`relays.h`). On 16 leaves of 16 hosts with 4 spines, at 400 Gb/s with 4 us of jitter, in us:

| whole tensor | all-gather before | by racks | reduce-scatter before | by racks | the hosts' links allow |
|---|---|---|---|---|---|
| 256 KiB | 95 | 47 | 87 | 60 | 5 |
| 2 MiB | 257 | 87 | 300 | 100 | 42 |
| 32 MiB | 2,974 | 778 | 3,050 | 748 | 668 |

Scenarios have no such jobs, so these come from a patched simulator. At first a relay's blocks all fell to one lane, since they lie at equal steps in the tensor.
A rooted reduce keeps its stream from every host: as a relay, its root would receive two tensors.

The two levels of an all-reduce already overlapped. One step of `sim-oversubscribed.toml` takes 1.064.

## Small tensors

1 MiB on 256 leaves of 64 had slowed from 108 us to 129 when owners began to take their inputs directly. Such an owner has a single slot, which it takes from every leaf and sends to each.
From 128 leaves on, `auto` takes rounds again, and 108 us. The aim of 80 is missed. 16-bit floats keep the direct plan, since their rounds would be wide.

The roll call of 131,072 ranks is 1 MiB by the circulant pattern. An all-reduce of that size and pattern takes 146 us on hosts that have never met. The simulator charges nothing for planning.

## The simulator's memory and speed

A host has state for each path to each leaf that it talks to: about 11,000 paths in that scenario. With 8 hosts in each rack, for its first 400 us, and with equal results to the bit:

| | memory | processor time |
|---|---|---|
| before | 8.7 GB | 144 s |
| after | 4.6 GB | 107 s |
| and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 4.6 GB | 105 s |
| and `:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=4096` | 4.6 GB | 96 s |

The changes were timed together. By profile:

- State by path was indexed by the id across all planes, so it took 2.5 times the room. Fields that few paths need now lie apart. That took the largest item from 22 KB for each leaf to 5.
- Each stream had 8 KB of records by path, and now has those of the paths in use.
- Each of 193 faults was spread over every node's ports once for each fault, on one thread: over a tenth of the start.
- Each packet was compared with every fault: 9% of a step.

What is left is flat, and looks like cache misses. The search for a sender that may use a free port is the largest part, at about 17%.
With tensors of 4 MB that scenario does not fit in 55 GB: `auto` then seats a group in one row, and each host talks to every leaf.

## The full size, with small tensors

Four steps of 8 MB, with the spine killed at 0.75 ms and the leaf at 1.15, before news of a dead switch became one event: 256 million packets in **47 GB and 3,083 s** of processor time.
All 183 dead cables and the spine were blamed within 164 us, and left within 85 us more. The eight slow ports were named, nothing sound was, and the longest overload was 0.2 ms.
Data left the dead leaf after 0.6 ms, and the run ended before its verdict.

At 11 to 12 us a packet, the whole scenario would take 34 to 38 minutes of 32 such crowded cores, and its longer schedules about 7 GB more. It has not been run.
Its twin on 256 hosts, `wider/sim-planes-many-groups.toml`, takes 1.28 and 1.26. With 64 MB and an earlier fault it took 1.48 in its worst step, which was not traced.
