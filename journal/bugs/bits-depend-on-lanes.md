# The bits of a sum by `auto-fixed` depended on the number of lanes

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives, `repro_bits_depend_on_lanes.py`: on racks of 12, 3 and 3 hosts, one lane and eight gave different bits.

**The cause.** `Grid::best` compared rows by a cost that counts slices, and more lanes make more slices. Rows fix the order of a sum.

**The mend.** Rows of sound hosts are chosen as for one lane. Only the length of a slice follows the lanes. A reduce-scatter takes its rows from the same function.

**The cost.** Where the choice changes, so do the bits on several lanes, and a host of 0.4.0 in the same call fails it with `WEFT_MISMATCH`. That takes several lanes, rows of over eight hosts, and racks of unequal size.

**The test** is `GridOfSoundHosts.HasTheSameRowsOnAnyNumberOfLanes`.
