# Fewer bytes through memory

> **The two drivers.** Kept hashes, operands that land past the caches, and wider sums. Lending payloads, runs and sums in frames gained nothing, since the machine's memory is the limit.

**The problem.** Through DPDK two hosts summed at 52, 66 and 72 Gb/s on 4, 8 and 14 cores each, against limits of 65, 85 and 100. On sockets, a daemon with 31 peers spent [1.9 core-seconds on a GB](cost-with-many-peers.md), against 1.2.
An earlier trial had promised 88 on eight cores from lending payloads to the adapter, hashing a result once, and runs. **Those limits are still missed.** Many hosts gained an eighth, and two hosts nothing.

Rates are from a quiet VM of 32 Zen 3 cores, with variants in turn. Loops were timed on a crowded Zen 4, which has AVX-512.
The commit "Try lending, runs, a quicker plane, one exchange and sums in frames, with variants" has the variants, some of them unsafe, and the scripts that time them.

## Where the time goes

A lane's nanoseconds for each 4 KiB that it sends and receives, before any change here:

| | checking tags | writing | sending | idle | the rest |
|---|---|---|---|---|---|
| two hosts, 4 cores each | 490 | 460 | 700 | 380 | 260 |
| 8 cores | 680 | 740 | 1,000 | 990 | 480 |
| 14 cores | 770 | 910 | 1,240 | 1,780 | 1,110 |
| eight hosts, 3 cores each | 870 | 1,460 | 1,210 | 920 | 1,090, with the sums |

A tag's arithmetic is only 200 to 300 of each of those, so every phase waits for memory, and waits longer the more cores run.

## What was kept

| | alone |
|---|---|
| **Operands land past the caches** in a scratch of over 16 MiB, whose large pieces now begin cache lines. Each line used to be read from memory only to be overwritten | Eight hosts sum 192 MiB at 22, 20, 22, 18, 19, 19 and 24 Gb/s, against 18, 18, 18, 18, 18, 18 and 20. The alignment by itself: nothing |
| **A result's hash is kept** for its later receivers | 8,896 cached bytes: 490 ns to 225 on sockets, and 590 to 310 with DPDK's copy. With three receivers it does not show in a rate |
| **UDP's checksum** is summed inside the tag's loop, and kept with the hash | With switch processes: 730 ns to 590, and 295 for a kept hash |
| **Sums in strides** of up to four lines, and with AVX-512, from one header | 32 cached operands of float32: 25 GB/s to 29 by the strides, and 39 with AVX-512. Eight of bfloat16: 23, 27 and 35 |
| **Less is fetched ahead** of each of many operands | One cold slot of 32 operands: 4.5 GB/s to 8.1. A long run of slots: 8.5 to 11.1 |

In a profile of one rack's daemons, tags and checksums went from 15% to 8%. In core-seconds for a GB, with five racks of `bench/many_peers.py` side by side:

| | three runs |
|---|---|
| none of the first three changes | 1.71, 1.83, 1.75 |
| only the landing; only kept hashes; only the checksum | 1.75, 1.77, 1.80; 1.80, 1.81, 1.81; 1.71, 1.90, 1.74 |
| all three | 1.68, 1.73, 1.54 |

So together they save about 4%, and none can be told from the noise alone. Nearly half of such a daemon is the kernel, and the protocol's share is spread over hundreds of functions, each of them cold at every wake.

### A hash needs no promise

The plan was for the transport to say which payloads are final. But a row's partial lies where its result will, rings are reused, and an application can write to its buffers at any time.
A stale hash loses up to 31 packets, which look like bit errors, so a tenant could have had links blamed.

A kept hash is therefore checked against the bytes, by a keyed fingerprint that takes a third of a hash's time. Under DPDK it is that of the copy. A plain sum would be cheaper, but misses words that change places.
The codec finds the payloads with many receivers by their addresses, so all-gathers and broadcasts gain too, and the transport is unchanged.

We first took the fingerprint with every first hash, guessing that it would hide behind the multiplications as the copy does. It cost a third more, which every operand and every ring paid for nothing. Now a hash is kept only from the second receiver on.

## What gained nothing

Two hosts sum 256 MiB. Each cell has runs in Gb/s, and compares only with the row for no change above it.

| | 8 cores | 14 cores |
|---|---|---|
| no change | 82, 74, 66 | 72, 72, 77 |
| payloads are lent, and the receiver reads them where they lie | 75, 70, 70 | |
| runs of 8 by one path | 70, 77, 76 | |
| frames' headers are fetched for writing | 76, 75, 68 | |
| the plane's process skips its switches | 79, 78, 69 | |
| those last three | 73, 70, 66 | 86, 79, 80 |
| all four | 68, 76, 76 | |
| all four, and the receiver checks a copy of its own, which is safe | 68, 72, 75 | 90, 85, 79 |
| every three packets are written at once, while in the first cache | 72, 73, 68 | |
| a window of half the size; of twice | 69, 71, 76; 67, 64, 63 | |
| no change, on another VM | 62, 64, 69, 60 | 85, 77, 70, 87 |
| runs of 8 | | 93, 67, 87, 90 |
| the plane skips its switches | | 87, 81, 86, 92 |
| one exchange of whole tensors, so that no result is read again | 63, 70, 71, 77 | |
| no change, on a third | 72, 79, 87 | |
| one exchange | 75, 74, 68 | 77, 80, 83 |

- **Lending** only swaps a frame that comes from another core's cache for the same bytes from memory. It would pay if the sender did not read a result at all, which needs the promise that we dropped.
  On a ConnectX it also needs the applications' memory to be registered and pinned, against their holes and huge pages, and that cannot be tested here. So nothing is lent.
- **Runs** would delay the finding of faint loss, for no gain that shows. Headers were not shared within them: writing one takes 44 ns of a packet's 7,000.
- **The plane's process** is the limit at 14 cores, where even the busiest lane idles a fifth of the time. A second path through it would only flatter the stand-in.
- **One exchange** looked like a gain of 12% until it was run again. It also gives two hosts their operands in different orders, and so perhaps different NaNs.
- **Writing during the next tag** was not built. It hides writes behind arithmetic, and from four cores up the tag itself waits for memory.

Eight hosts of three cores, once operands land past the caches:

| | Gb/s |
|---|---|
| no change | 19, 19, 24 |
| operands stay in their frames until they are summed | 16, 19, 22 |
| slices of 2 MiB, not 16 | 22, 21, 23 |
| both | 18, 19, 19 |

We had expected most from the frames. Writing took no less time and sending more, probably because a held frame leaves the cache, and is then a cold buffer for the next packet to be sent. It would also need a receiver that tells received from saved.
A scratch of 8 MiB for the sliced plan, written through the caches, gave 18, 18, 20 and 18, as 64 MiB did. Short slices may be worth a look on more hosts.

## As it ships

`./dev datapath` then gave 49, 61 and 73 Gb/s on 4, 8 and 14 cores, and on eight 0.64 of Gloo's time and 2.2 of the roofline's. The 52, 66 and 72 from before lie within the runs' spread, or just above it on 4 cores. The two builds were not timed in turn.
Its ranks refill their tensors between steps, and the trials' do not, which may be why the trials' rates are higher. One rack's daemons took 1.26, 1.46 and 1.53 core-seconds for a GB, now by the sliced plan, where they had taken 1.45, 1.45 and 1.63.

## What stands between Weft and 400 Gb/s

1. **The bytes that cross to memory.** For 256 MiB, each of two hosts reads its input, writes its output, reads half of that again, and is sent 256 MiB of frames: 896 MiB. The roofline moves 512, in 17 ms, and so predicts 30 ms. A step of the trials takes 29.
   All hosts of a VM together carry at most about 170 Gb/s each way, be they two or eight. At 400 Gb/s one host would move 175 GB/s, and this VM gives all its hosts about 65.
2. **Lanes have equal shares, and cores are not equal.** On eight cores the busiest lane idles for 3 to 8% of a step, and the quickest for 30 to 57%. Which lane is last changes from run to run. Lanes that took work from each other could gain up to a quarter. That is a change to the transport.
3. **Tags.** Two hashes of each byte take a Zen 4 core 0.1 ns, so 400 Gb/s needs five cores for them alone, even if memory were free. Only an adapter that tags, or wider multipliers, can change that.

The protocol is not in the way: [alone it passes 400 on eight cores](shared-windows.md#on-real-cores).

The kernel's [merging of packets from different paths](gpu-and-adapter-mismatches.md#mlx5-and-gro) stays a listed limit. It can be judged only on a physical adapter.
