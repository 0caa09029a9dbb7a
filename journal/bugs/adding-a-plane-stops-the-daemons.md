# Raising `planes` from 1 made `weftd` exit on a real network

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_adding_a_plane_stops_the_daemons.py`.

**The cause.** With several planes a daemon finds each port by a mark, which `weft setup` does not give while there is one.

**The mend.** Where a host has no marks, the one interface that has its address is its first port.

**The cost.** None.

**The test.** `test_a_port_that_was_set_up_for_one_plane_serves_once_there_are_two`, in `tests/system/test_interface_changes.py`.
