# The daemon's NIC, and what stays in the lab

> **The two drivers.** The daemon's NIC, and how the lab wraps the product from outside.

**The problem.** The daemon did not start without the launcher's shared memory. Every wake looked for fault orders, every packet
passed the fault injector, and every disk write passed the undo log of the power-cut emulator.

**The NIC** (`src/daemon/nic.h`) has four calls: `receive`, `next_start`, `send` and `flush`. It deals in decoded packets, not bytes,
because the lab's faults and meters need a packet's kind and path, and would otherwise decode each one again. It names the time at
which the link is free, rather than saying yes or no, so that an emulated link can name one in the past and lose no link time to a
late wake. Arrivals carry the time at which they crossed, for the same reason.

**The loop.** `HostDaemon::poll` is one turn, and returns its next deadline. `weftd` calls it in a loop of one line. The testbed calls
it between reading the fault table and publishing its meters. Hooks inside the daemon were the alternative, and would have kept the
lab's shape in the product.

**Power cuts** wrap the `Disk` interface from outside. The wrapper closes a generation of its log in a job just before each sync, and
discards it in another job before it reports success. It discards all generations below a number, not a list: a sync that the node
abandons would otherwise leave its generation behind, to be undone later though newer ones were not.

**The client library** still links three parts of the core: `base`; `collective`, whose rules check a call's arguments and size its
workspace; and `settings`, which `collective` refers to. `tests/repository/test_layers.py` holds it to those.
