# A tenant takes the port of a daemon that is down

**Found** by a reading of the code. **Still open:** `tests/open_bugs/tenant_takes_a_port.py`. The daemon's error names the port, and how to find its holder.

Any user may bind a free port above 1023, so a daemon that does not run cannot prevent it. Something else must hold the ports, or they must be privileged.
Sockets that systemd holds would do, but a unit would have to list each lane's and plane's, which the cluster file decides, and the daemon makes them anew when an interface changes.
Privileged ports would change the wire format, and need a capability that a daemon without systemd lacks. Neither was built.
