# A flood of a node's management port kept out control messages

> **Bugs of 0.4.0.**

A reading of the code found it.

**The cause.** All senders shared one socket's buffer, and a tag can be checked only once its datagram has had a place there.

**The mend.** The port has two sockets, and a small program in the kernel sorts datagrams by address and port. A controller's hosts and switches, and a host's controllers, have the first to themselves.
A connected socket for each host would take 16,384 descriptors.

**The cost.** One descriptor and one buffer for each node. Beyond 128 ranges of addresses, those between near neighbours count as known. Forged addresses and a full link are for the network to stop.

**The test.** `tests/system/test_control_floods.py`.

## From the fabric's own addresses

**How it showed.** By reading, a forged address got into the first queue. So did any address between scattered hosts, and any pair of address and port with the same 32-bit sum. Peers and commands were strangers.
The test shows it without forging: its flood comes from the address of a node that is down.

**The mend.** Addresses no longer count. Each message ends in a *pass*, 8 bytes that are derived from the key and the addressee, and the kernel's program compares that. It is a protobuf field that readers skip, so 0.4.0 reads such messages unchanged.
The empty protest, which is all that a stranger can make a node send, has none.

**The cost.** Ten bytes and one more CMAC for each message. During an upgrade, nodes of 0.4.0 share the strangers' queue. Whoever overhears a message learns its addressee's pass until the key is rotated, since nothing is encrypted,
and that kind of program can compute no tag.

**The test.** `test_a_node_whose_port_strangers_have_filled_still_gets_its_messages` replaces the earlier one, with that address and four others as sources. Both cases fail without the mend.
