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
