# Transfers timed out although one way out and one way back survived among several planes

> **Bugs of 0.4.0.**

**Found by** an outside test of the network: `repro_out_and_back_by_different_planes_times_out.py`, and `repro_healed_last_port_times_out.py`, in which the last sound port is still labelled failed.

**The cause.** All planes ranked alike, and each end drew one for every control packet. On eight planes one exchange in 64 succeeded, while the repeats backed off.

**The mend.** Control packets are copied to every plane if none is believed to reach the peer. After a second has gone unanswered, the next two are copied to the planes that are out of use, and twice as many after each further one, up to 64.
A host with no sound port tells of each by all the others at once.
Answering by the plane in which the peer was heard would not do, since that plane may work only one way.

**A wrong turn.** At first such copies took the planes in use too. On eight planes they swamped a host that was only slow to read (seed 1109 of `--combined`).

**The cost.** While it lasts, each port carries as many control packets for that peer as the only port of a host with one plane would.

**The test** is `OneWayOutAndOneWayBack.SufficeInAnyTwoOfEightPlanes`.
