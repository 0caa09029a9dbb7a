# A NIC that bypasses the kernel

> **The two drivers.** A NIC that bypasses the kernel, what stands in for its adapter, and what each change to it gained.

**The problem.** A daemon on sockets moves 13 Gb/s on a core, and over half of its time is the kernel's. Its port takes 400. No adapter was to hand, so there were two things to design: the NIC, and what to test it on.

## What stands in for the adapter

| option | verdict |
|---|---|
| `net_ring` between DPDK's primary and secondary processes | It needs huge pages. A daemon killed inside an operation on the shared pool blocks everybody, and its buffers are lost. Not built |
| `memif`, or virtio with a vhost switch | The first charges the host a second copy, and the second makes the switch copy every byte twice, which at 100 Gb/s takes as many cores as the hosts. Not built |
| a driver of our own | Debian ships no headers for drivers |
| **the null device with callbacks, and a pool whose buffers are shared** | Chosen. Frames take ethdev's and the mbufs' real calls. Rings have one writer and one reader, and only the plane's process knows who holds a buffer, so any death is safe |

That leaves isolation, flows, interrupts, stamps and the leaf's address untried. DPDK's tap device has them all, but needs the kernel's `flower` and `multiq`, which ours lacks.
So `tests/system/mock_connectx.cc` gives them to the null device over packet sockets, and Linux forwards and receives the frames.

## What DPDK 22.11's mlx5 driver changed in the design

- `rte_eth_read_clock` is refused on an isolated port, so stamps cannot be compared with the adapter's clock. `AdapterClock` learns it from the bounds that polling gives.
- `rte_eth_dev_rx_intr_disable` only reads a pending event, and leaves the queue armed. So it is called when the descriptor is readable, and at no other time.
- `imissed` is one counter for the port, read from the device. It is asked for only after a queue was over half full.
- An adapter can only sum the address that a packet leaves with. Summing in software is another pass over the bytes, so frames carry no checksum, and sockets set `UDP_NO_CHECK6_RX`.

## Two false verdicts

- A plane's process that waited for a core let send queues fill, and at a nominal 400 Gb/s both hosts were called slow. The plane now says whether frames wait for the link.
- With three lanes, a cable stayed slow for 7 s after it healed, against 2 s on switch processes. Each probe of a train made its lane wait for the other lanes' data, which it had in fact overtaken. Sockets have one queue, and still pace so.

## Speed

Two hosts sum 256 MiB, on a VM of 32 AMD cores whose neighbours come and go. One program's time varied by half, so only a large gain could show. Figures are ms, in the runs without stolen time.
The variants are in the commit "Try variants of DPDK's data path". From the start, the payload was copied inside its tag's loop, and each received frame was fetched during the tag before; neither was measured alone.

| first series | one core | eight |
|---|---|---|
| as first written | 119, 131, 92 | 39, 40, 41 |
| streaming stores into frames | 131, 127, 99 | 41, 42, 39 |
| `prefetchw` ahead of the copy | 85, 100, 88 | 41, 40, 44 |
| sums after every 8 tags, not 32 | 109, 98, 88 | 41, 39, 39 |
| frames in huge pages | 91, 102, 87 | 43, 39, 42 |
| a doorbell for 32 frames, not 8 | | 36, 37, 43 |

| second series | one core | eight |
|---|---|---|
| as first written | 110, 89 | |
| `prefetchw` and batches of 8, as all below have | 98, 89 | 40, 38 |
| each packet written inside a later packet's tag | 98, 72 | 36, 43 |
| turns of 16 packets, not 64 | 124, 100 | 45, 43 |
| and a quarter of the window | 98, 93 | 42, 45 |
| turns of 16, and sums kept in the cache for sending | 117, 119 | 51, 54 |
| frames fetched for writing | 100, 108 | 47, 37 |

- **The fused write was not kept.** Over all six runs, noisy ones included, it changed the time in tags, sums and copies by -11% to +19%, with a median of -4%. Each pass already waits for memory, so little arithmetic is left to hide.
  Done safely it needs a hook from the storage to the codec, and a loop for each type and width.
- **With eight lanes the plane's process was always busy,** at 650 ns a frame, and so was taken for the limit. Fetching headers ahead did not help. The rings now carry the fields that switches use, and it touches no frame. Huge pages were kept too.
  That guess was mostly wrong. In turn with the first version, eight cores took 36, 40 and 41 against 38, 43 and 45, and one core 93, 111 and 112 against 97, 99 and 100. The plane's cost was not measured again there.
- **Memory is probably the limit.** Eight cores a host did the work on the bytes only 3.6 times as fast as one, at 112 to 134 Gb/s, since both hosts share one machine's memory. That roofline sends nothing, and passing frames doubles the traffic.
  Neither half of Gloo's time nor 100 Gb/s was reached. The next step is a machine whose cores stay on known caches, where gains of a tenth can be told apart.
