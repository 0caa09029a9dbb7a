# One seam for ports and bursts

> **The two drivers.** The calls that ports and bursts share, changed first and with the same results bit for bit.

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

## The same results, bit for bit

`cd194cc7` and its parent ran the same inputs, and nothing differed.

| what ran | what was compared |
|---|---|
| 15 scenarios of `scenarios/` and `scenarios/wider/`, and worlds 0 to 7: 145 million data packets | the whole JSON of `weft sim`, less the fields for wall time, processor time and memory |
| 423 seeds of the soak: 180 plain, 120 with 3 lanes, 30 with 8, and 93 over seven other modes | all that `weft soak --replay SEED --packets` prints, which has every packet with its path: 8.7 million lines |

The simulator sets no length of run, so runs, and the real NICs, rest on the system tests of lanes and of kernel switches.

## The cost

Instructions for each data packet, by `valgrind --tool=cachegrind`, in a simulated ring of 16 hosts that sums 16 MiB. The parent takes 7,250, with its switches and start-up.

| | more instructions |
|---|---|
| `Sender` and `Way`: three calls into another file, and the loop over a burst | 115 |
| `Host` and `Transport`: batches of one | 44 |
| the simulated host | 32 |
| the lab's switches | -75 |
| in all | 115, or 1.6% |

The first two are paid for each burst or batch, so longer ones will share them. The daemon's NICs were not counted.

The first try cost 5.7%. `Shape::port_towards` had grown too large to be inlined, and switches called it twice at every hop: each now keeps its two ranges of neighbours (`SwitchPorts`).
The rest was a copy of each packet out of its burst, and a blank packet that was built and then moved.

**A trial of real bursts.** A throwaway patch of eight lines in `sender.cc` alone added up to two slots to each burst, without asking the windows. That ring then summed real payloads rightly with no packet sent again,
and 22 of the 23 tests in `tests/system/test_lanes.py` were run and passed, on switch processes and on kernel switches.
