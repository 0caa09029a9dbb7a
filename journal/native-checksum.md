# How a path reaches the kernel, and the UDP checksum

> **The two drivers.** The daemon sends to the segment list itself, and a filter with no table corrects the UDP checksum.

**The problem.** A packet's path is its destination address, which switches shift. The UDP checksum covers that address. The sender's
kernel sums the whole list, the receiver's sums what is left, and so it drops every packet. A veth checks no checksum unless told to
(`ethtool -K DEV tx off rx off`), so a design that is broken in this way passes any casual test.

**The options.** All but the last were tried with throw-away programs on Debian's kernel, with checksums on.

| the daemon sends to | arrives | batches (GSO) | why not |
|---|---|---|---|
| the list | no | | |
| the list, with a checksum of zero | yes | refused | Batches are most of the speed: 6.7 Gb/s singly and 44 in fifteens, between bare sockets. |
| the final address, with a routing header | yes | yes | 40 bytes more in each packet, a socket option for each path, and SRv6 in every host's kernel. |
| an inner address, wrapped in a second IPv6 header | yes | with offload only | 40 bytes more, and a route for each path. |
| a list of 32-bit segments that each sum to zero | yes | yes | Only three fit, and a path needs four. |
| the final address, with the path in the flow label, for a filter to expand | yes | yes | See below. |
| **the list, and a filter corrects the checksum** | yes | yes | Chosen. |

The flow label was the favourite until we looked at probes. A probe's final address is its own host's, so the kernel would deliver it by
loopback, and it would never meet the filter. Its path names two spines and a far leaf, which 20 bits hold only for some shapes. And the
filter would need a table of paths that root keeps up to date, though paths are the controller's to change.

The chosen filter knows nothing of the fabric. The two sums differ by exactly the switches' segments, which are those without a host's top
bit, so it subtracts them. That works as well on the partial sum that the kernel leaves for a NIC or for GSO to finish. The referee checks
both forms, and that a packet which the filter skips is dropped.

**What it costs.** All the BPF filters on a packet's way, the three switches' shifts included, are 1.2% of a busy daemon's samples.

**What is not known.** A NIC that ignores the partial sum, and adds up the addresses itself, would undo the correction. The flow label has the
same weakness. The guide gives the symptom and the mend, which is to turn that offload off. We have had no NIC to try.

**The filters are assembled by a small C++ class,** not compiled. There are three, of a few dozen instructions each. Writing them in C would
have made clang a need of every build, for BPF alone, and their constants would have needed maps. libbpf loads and attaches them. We
preferred tc to nftables because a daemon without privilege can ask tc whether its filter is there, and say so if it is not.
