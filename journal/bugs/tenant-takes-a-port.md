# A tenant took the port of a node that was down

> **Bugs of 0.4.0.** A tenant takes the port of a daemon that is down.

**Found** by a reading of the code. A tenant bound a killed daemon's UDP port, and no daemon could start there until it let go. So it was with a controller's ports.

**Cause.** Any user may bind a free port above 1023.

**Mend.** The kernel lets a socket with `SO_REUSEPORT` share its port only with sockets of the same user. `PortHolder` keeps an idle one on each port of a shared fabric's machine: in the testbed's launcher,
and in `weft hold-ports`, which the nodes' units start and which outlasts them. It needs no privilege, and may start beside running nodes.

**What would not do.** A holder with the node's own family and address joins its group of sockets, and shifts the numbers by which the management port sorts strangers. A wildcard for IPv4 would block other fabrics
on the same machine. So an IPv4 address is held in its mapped form, and only an IPv6 address by the wildcard. Sockets that systemd holds would have to be listed for each lane and plane, and privileged ports would change the wire format.

`SO_REUSEPORT` would also let two nodes of one user divide a port. So a node first binds without it, and if that fails, goes on only if the kernel's table has no socket with its very address.

**Tests.** `tests/system/test_tenants_ports.py` tries each form of the address with each option for reuse, for a host and a controller. Without the mend the tenant's bind succeeds.

**Cost.** One idle process on each machine of a shared service. Other users cannot have those ports on any IPv6 address of a machine whose fabric uses IPv6.

**Left.** A tenant's process that runs before the holder, as the machine starts, can still be first: `tests/open_bugs/tenant_is_first_at_a_port.py`. Only a privileged port or a policy of the kernel's can prevent that. A kernel without IPv6 holds nothing, and the holder's log says so.
