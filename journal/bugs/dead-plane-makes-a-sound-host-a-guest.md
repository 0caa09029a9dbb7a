# While a plane was dead, every call was disputed, and an equal host ended as a guest

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives, `repro_dead_plane_makes_a_sound_host_a_guest.py`.

**The cause.** Each host counted its own dead port, and nobody else's in that plane.

**The mend.** A host that knows others to have lost the plane too does not call itself slow for it. If some still have the plane, they name it. A host that has lost its port alone still speaks for itself, which saves a dispute.

**The test** is `PartedHosts.NobodyIsSlowForAPlaneThatAllLack`.
