# In the largest fabrics a drain holds a packet thread for over 5 ms

> **Bugs of 0.4.0.**

**Found by** [measuring the control plane at full size](control-at-size.md#what-failed-and-what-is-left). It breaks P123, and is **open**.

**How it showed.** At 16,384 hosts, draining a spine or a plane held the thread of a host with four lanes for 5 to 14 ms.

**Cause.** By reading, `PathTable::install` reviews every leaf's paths in every lane. One pass in `select` gained nothing above the noise. Taking in drains at a group's next use has not been tried.

**Test.** `tests/open_bugs/drain_holds_the_packet_thread.py`, expected to fail.
