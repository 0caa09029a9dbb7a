# A NIC that bypasses the kernel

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
