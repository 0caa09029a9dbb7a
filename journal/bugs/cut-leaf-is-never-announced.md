# Other racks never heard that a leaf had lost its uplinks

> **Bugs of 0.4.0.**

**Found by** an outside test of the network. In `repro_cut_leaf_is_never_announced.py`, data still went that way after five seconds. In `repro_files_time_out_beside_a_cut_leaf.py`, files timed out while the other plane was drained.

**The cause.** A verdict on a link between switches was announced only in its own plane, where it had no way out.

**The mend.** An announcement goes by another plane to each rack that no sound path reaches, or that has left two attempts unconfirmed. That covers good news too, and two leaves that are left with different spines.
While a leaf has no uplink, two of its hosts repeat each verdict every second, for hosts that restart.

**The cost.** Those notices. Their format is unchanged.

**The test** is `ALeafWithoutUplinks.IsKnownToTheOtherRacks`.
