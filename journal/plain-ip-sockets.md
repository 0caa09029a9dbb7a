# Real hosts on an ordinary IP network

> **The two drivers.** Sockets, ports and checks for a network whose switches hash, and its times beside Gloo and Open MPI.

**The problem.** Without SRv6 switches, Weft ran only through the testbed's switch processes, at 2.7 to 3.8 times Gloo's time. The core now takes a source port for a path. This entry is about the rest.

## One NIC, two underlays

The SRv6 NIC already had GSO, GRO, timestamps, pacing and lanes. Only three things differ on IP: which socket sends, to which address, and how the source is known. Those became `Underlay`, and the rest is shared.

| question | chosen | the others, which were reasoned about and not built |
|---|---|---|
| which port varies | the source's: 128 sockets that only send | The destination's would allow one `sendmmsg` for all paths, but the receiver would have to poll 128 sockets for each lane. A raw socket needs root. |
| which numbers | fixed, after the lanes' | Ports that the kernel picks change at each restart, cannot be named to a firewall, and 64 hosts on a machine would take a third of them. |
| how the source is known | two bytes before the header, which the tag then proves | Address and port would tell it too, until a NAT changes either. |
| a packet too long for a link | lost, and named by `weft check` | Fragments would hide the mistake as slowness, and hash differently from whole packets. |
| where probes go | to the lanes' own ports | A port of their own, as on SRv6, would prove nothing about a firewall. |
| the page | its own machine, and the token | Listening on loopback alone would shut out `weft status` from other machines. |

One answer is still given without a good tag: a host that cannot verify a poll from its controller's address says so to that address, in no more bytes. That is how a wrong key is named.

## Under ECMP

64 hosts at 250 Mb/s, 16 MiB, ranks striped over 8 leaves, no priority class, on a quiet machine of 32 cores. Each figure is one run's median step over the payload's time. Gloo took 3.12, and Open MPI 2.06.

| | ring | `auto` | ring, a bare list | `auto`, a bare list |
|---|---|---|---|---|
| the first version, with runs of one packet | 1.68 | 1.26 | | |
| hops counted, and runs of two, as the SRv6 fabric has there | 1.07 | 1.06 | 2.08 | |
| the kernel's queue kept short | 1.07 | 1.08 | 2.44, 2.49 | 1.34 |
| the core's measure of the rate, as it ships: three runs | 1.07, 1.09, 1.09 | 1.05, 1.06, 1.06 | 1.16, 1.20, 1.25 | 1.60, 2.00, 1.89 |

With a blackhole in mid-step the worst step of those three runs was 1.25 for the ring, and 1.15 for `auto`.
**`auto` from a bare list got worse in the last row,** and the cause is not known. It took 17 processor seconds for each GB against 15, and the hypervisor withheld a tenth of the machine during those runs, so the change may not be all to blame. [It proved to be the plan](bare-lists.md).

**The first version had no congestion signal, and every test passed.** The NIC left the hop limit of an IPv4 packet at 0, which marks a packet that a host has forwarded, and those earn no receipt. Sums were right all the same.
It was found by reading the receiver, while looking for something else. `IpNicTest` now checks the count. The two changes of the second row were not timed apart.

**A bare list** gives no rate, so hosts assume 20 Gb/s: here 80 times too much. The simulator showed 1.10 for that, because its hosts send only when their link is free. A real one had 128 sockets, none of which ever filled, and kept up to 1 MiB in its own kernel.
`KernelQueue` holds that to about 2 ms. On 8 hosts at 100 Mb/s, on a busy machine, the ring went from 1.71 to 1.33. A larger `buffer` alone gave 1.74, and a longer `hop_delay` nothing clear.
We guessed that this was the whole cause, and at 64 hosts it was not: 5% of packets were still sent twice. With [the core's measure of the rate](hashed-paths.md) the 8 hosts took 1.19 to 1.24, and sent almost none twice.

## Over a bridge

25 MiB, four hosts of two cores, in ms: the medians of three runs in turn. Runs of one setting differ by up to a third.

| MTU | Gloo | one lane | two lanes | two, and `buffer` 8 MiB | two, and one rack |
|---|---|---|---|---|---|
| 9,000 | 34, 28, 35 | 50, 44, 45 | 54, 50, 47 | 48, 55, 40 | 41, 44, 43 |
| 1,500 | 33, 29, 30 | 62, 59, 42 | 41, 39, 36 | 52, 53, 30 | 40, 45, 39 |

As it ships, `./dev bridge` gives 1.32 and 1.29 of Gloo's time there, and 0.77 and 0.78 on two hosts. Two cores get two lanes for small packets. Fixed runs of 64 packets, four paths and fewer acknowledgements changed nothing that the noise would show.
Those are in memory from `weft_alloc`; ordinary memory took 5 to 20 ms more. The first version took 0.61 and 0.98 of Gloo's time on two hosts, and 0.82 and 1.28 on four with one core each.

**What stands in the way** of Gloo's time at 9,000: messages already hold 5.4 of a possible 7 packets. In the first version's profile, tags were 15% of the daemon, the kernel's two copies 24%, sums 8%, and much of the rest the kernel's path for each message.
Gloo computes no tag, and sums on its second core. A second lane gained nothing [until blocks were longer](bare-lists.md#four-hosts-on-a-bridge).

## Most ports dead

A router that dropped 108 of the 128 source ports stopped an all-reduce for good, though the soak had passed: path checks never left the first 16. With that mended, 16 MB still took 38 s to over 60, and 88% of all data packets were repeats.
Repeats now take the path that delivered last, and it takes 1 to 12 s. Checks that take every Nth path from a drawn offset also found the survivors, in 2 s against 4, and were dropped for the core's own mend.

## On 128 machines

VMs of two cores, an MTU of 9,000, a bare list, at commit bfe43893. Their traffic goes through tunnels on those same cores, the worst lost 0.7 to 1.1 of its two, and a starved host was last in every call.
`weft check` found nothing, all sums were right, and nothing was sent twice. Seconds for a call, in turn:

| | Weft | Gloo |
|---|---|---|
| 25 MiB | medians 1.15, 1.38, 1.21; calls from 0.94 to 1.72 | in two levels of 8 by 16, 2.03 and 3.59; halving and then gathering, 3.6 and 5.2; ring, 5.9 |
| 128 MiB | 5.07, 4.77 | its check of the sums failed |
| 4 KiB | 0.068 | not run |

Open MPI was not run, since it needs a remote shell.

## The other tests

With `pytest --ip`, 172 of 201 system tests and 107 of 111 Python tests that were run passed. The others break or capture links, make planes, signal switch processes, read the tunnel's framing, or need the other release's programs, which that run lacked.
