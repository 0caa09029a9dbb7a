# Beside the holder of ports, no host of two planes could start

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. [The holder](tenant-takes-a-port.md) had brought it, and no release has it.

**How it showed.** On a real network, `weftd` of a shared fabric ended with "UDP port is in use" at every start.

**Cause.** Each plane's socket has the same address and port, on another interface. The kernel's table shows no interface, so the daemon took its own first socket for a rival's.

**Mend.** It passes over its own sockets, by inode, if they are bound to other interfaces. **Cost.** None.

**Test.** `HeldPort.IsGivenToAHostOnceOnEachOfItsInterfaces`, which fails without the mend. The outside test's script passes.
