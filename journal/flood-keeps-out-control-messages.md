# A flood of a node's management port kept out control messages

A reading of the code found it.

**The cause.** All senders shared one socket's buffer, and a tag can be checked only once its datagram has had a place there.

**The mend.** The port has two sockets, and a small program in the kernel sorts datagrams by address and port. A controller's hosts and switches, and a host's controllers, have the first to themselves.
A connected socket for each host would take 16,384 descriptors.

**The cost.** One descriptor and one buffer for each node. Beyond 128 ranges of addresses, those between near neighbours count as known. Forged addresses and a full link are for the network to stop.

**The test.** `tests/system/test_control_floods.py`.
