# F23: a clock past 2116

> **Bugs of 9d21989: PyTorch and Python.** A host whose clock was far ahead could talk to nobody.

**How it showed.** The review of 9d21989 set one host's wall clock a century ahead. No node believed its packets, though a wrong clock is meant to cost only a round trip.

**The cause.** Packets carry dates from 1970 to 2116, so that no sum of dates overflows, and a date outside that is stale.

**The fix.** A node reads its clock modulo an era of 128 years, once, when it starts. A clock outside the first era is then merely wrong, which nodes already bear.

**Tests.** `FreshnessTest.AClockMayBeWrongByAnyAmount`.

**The cost.** None before 2097, when a node that starts will seem to its peers to have had its clock set back. No format changed.
