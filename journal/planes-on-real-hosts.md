# Planes on real hosts, and for operators

> **The two drivers.** How a daemon finds its ports, and how plans, drains and the diagnosis treat planes.

**The problem.** Everything outside the protocol took a host to have one cable: the plan of paths, drains, cabling plans, the daemon's socket, `weft setup` and the diagnosis.

| question | chosen | not chosen, and why |
|---|---|---|
| One plan, or one for each plane? | One table over all leaves. A route's bitmap is by rack, so the size is linear in the planes, and with one plane the bytes are as stored before. | A list of plans needs a second record format, and repeats the names. |
| A node with another number of planes | It cuts or pads the plan, and keeps drains of planes that it lacks. So a plane can be added by restarting one node at a time. | Refusing the plan stops that host. Dropping such drains loses them when a controller learns from that host. |
| Which interface is which port? | A second address on each, in the host's own locator. `/proc/net/if_inet6` was already read each second to follow a reloaded driver. | Names in `cluster.toml` differ between machines. The route's metric says it too, but needs another table to be parsed. |
| A port that is missing at the start | Its socket is bound to an index that no interface has, and is given its address later. | An unbound socket would send by another plane's route, or the management network's. |
| Replay windows | Each port sends in a session of its own, and all of a lane's ports receive through one set of windows. | Windows for each port would let a recorded packet in once at every port. One session would let a fast plane push a slow one's packets out of the window. |
| Which free port is asked first? | They take turns, one burst each. | Filling one port first puts a short message on one cable. |
| When is a plane dead? | When every leaf that has a host still reporting is, and there are at least two. | "Most leaves" would hide which racks still have it. |
| May this be drained? | Racks are compared by a mask of planes, and hosts by two samples of each pair of masks in a rack. | All pairs of 16,384 hosts are 268 million. |
| Numbering a plan | The first switch of a plane or rack to get a number decides for the rest, in the old order: `number`, the last version, the name, any free one. | Planes in the order of the file would change their numbers when lines move. |

## What running it showed

- A pulled cable fills the socket, since the kernel keeps packets while it seeks the leaf, and no probe could then leave. So a full port asks for its carrier, and without one drops its queue and tells the host.
  Only the first lane tells, and only under load. The lab's `down` gives hosts no such sign: there a dead port took 304 ms to be judged, by probes.
- `weft check` passed after two ports were exchanged, because its sockets looked for their interfaces only once a second. They now look at each round.
- The test of drains found received bytes counted at the port that had last sent.
- `run-planes.toml`, seed 9101, once, on a machine with a load of 45: median 1.18, worst 1.40 in the step in which the leaf died, and exact blame. It needs about four cores.
