# Kernel switches, and a referee that we did not write

> **The two drivers.** Namespaces that no crash can leave behind, faults that read the clock, and Debian's SRv6 as referee.

**The problem.** Weft had met only its own switch. That proves nothing about SRv6, and made every comparison with Gloo or MPI one between
different networks. No one kernel served both ends. The build machines' is fast, but has no SRv6 and no netem. Debian's has both, but
runs there only under emulation, at about 14,000 packets a second. So there are two fabrics, built from the same exported configuration.
The referee uses all of it. Kernel switches swap its one SID for a BPF filter.

**Leaving nothing behind.** `ip netns add` makes a mount that outlives its maker, so something would have to sweep up after a SIGKILL. Ours have
no names: the launcher holds a descriptor for each, and a host holds a socket. The kernel frees them when those close. A test ties a veth from
each namespace to one of its own, kills the launcher, and watches them vanish. Only a host's socket is in its namespace, so the management
network stays on loopback, and needs no bridge.

**Faults are filters that read the clock.** Running `tc` or `nft` when a fault is due would start it late by however long the launcher and that
command took, which is as long as the reaction that we measure. A filter with the times built in is attached beforehand. It sits at the
receiving end, so that a lost packet has used its link, and the sending veth is told to cut batches up, so that a loss takes one packet and not
fifteen. Only `degrade` runs a command when it is due. `down` leaves the carrier alone: nothing on this fabric reads light, and Linux drops a
port's routes when the port is set down.

**Switches know their neighbours' Ethernet addresses.** Neighbour discovery needs both directions of a cable, so in time it would turn a one-way
blackhole into a two-way one. Hosts' cables do use it, since a host with one dead direction is cut off anyway, and then `weft setup` need not
change a NIC's address. The SONiC and FRR configurations use it throughout, because we cannot know their addresses.

**Two classes from htb.** The build machines have no `prio`, and a veth has no rate of its own for a queue to form behind. One htb class is the link.
Two below it are promised 8 bits a second, and borrow the rest in order of priority.

**The controller** used to take a switch that did not answer for a dead one. Where switches are not processes it now asks none, and calls a
switch failed on the hosts' word alone.

**What it costs.** `run-kernel-four-faults`, 64 hosts at 250 Mb/s, takes 200 to 300 s of CPU, or 40 to 60 us for each packet. Switch processes take
130 s for the like, since they move a tick's packets at once, and the kernel sets a timer for each. Half of the samples are in the kernel's
forwarding, and over half of those start from a shaper's timer. So kernel switches are the faster way only for unshaped links and small messages.

All our runs so far shared the machine's 32 cores with other work. In ten of them the worst step took 1.21, 1.23, 1.28, 1.46, 1.59, 2.0, 2.2, 3.4, 3.5 and 3.7
times the ideal. No sum was wrong, and wherever we looked at the blame it was exact.
