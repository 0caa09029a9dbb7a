# One seam for ports and bursts

**The problem.** Several ports for each host, and bursts as the unit of bookkeeping, both rewrite `sender.cc`, `host.cc`, `nic.h`, the link driver and the simulated host.
Done side by side, each change would have broken the other's calls, and neither could have been measured alone. So the calls changed first, and behaviour did not.

## What was chosen

| question | chosen | not chosen, and why |
|---|---|---|
| What does a `Burst` hold? | The first packet whole; a payload, length and time for each later slot; a path for each run. | One payload for all slots is smaller, but the simulator's payloads are stand-ins, one word for each slot. The soak could then never draw the bursts that ship. |
| How does a NIC hand over? | It calls back with each batch. The socket NIC ends a batch at the first message that brings it to 32 packets. | Returning one span for the whole poll: one read may hold 2 MB, so payloads would leave the cache between the tag and the sum. 32 is a guess, and was not measured. |
| What does `Host` do with a batch? | It passes on each stretch of one kind and one lane, in order. | Sorting by stream would let data pass the acknowledgements and notices that came before it. |
| When has a NIC let go? | The driver flushes until `is_borrowing()` is false, before each poll ends. | Holding back only completions would let an adapter read on. But a client that dies unmaps its memory at any turn of the loop, and a lane's lock promises that nothing points there. |
| How does a NIC ask to be polled? | `flush()` returns a time that has come. | A second call would say the same thing. |
| How do lanes get NICs? | `Nic::lane_opener`, which is empty if they must share. | |
| Where is `Sender` cut? | `Way` has all that depends on the plane: `admit`, `send` and `learn` for data. | Only those three calls: references, scouts, the search for paths and the crawl watch need the paths too, so they have small calls of their own. `Sender` no longer names a `PathGroup`, a `Destination` or the `Congestion`. |

Nothing stored held a `Shape` as bytes. `Welcome` did, and now has three numbers, without the planes, so that a job can resume under a daemon that has another number of ports.

## What is left to each side

- **Ports.** `kFirstPlane` marks where a caller takes a host to have one port, and `Host` refuses a shape with several planes. Tables are still sized by `Shape::leaves` and `spines`, which count one plane.
  The port reaches `Way::admit` on sending, but only `Transport::receive` on receiving. A `Sender` has one `Way`: a class with the same calls that holds one for each plane leaves `sender.cc` nearly as it is.
  The scoreboard must then count packets in flight by plane.
- **Bursts.** `Way::admit` answers 0 or 1, and `Sender::transmit` fills one slot. `Operation`, `Turns` and `Transport` charge one packet for a burst.
  `Way::send`, the lanes, the host, the drivers and the NICs take any number.
