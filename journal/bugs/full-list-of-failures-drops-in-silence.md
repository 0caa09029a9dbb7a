# A full list of failed sends dropped its oldest in silence, and more at a restart

> **Bugs of 0.4.0.**

A reading of the code found it. Failures of connected clients have an allowance of their own, which a restart merged with the other. And nothing said that the list had overflowed.

**Mend.** The stored list keeps the two apart. It also counts those that it had no room for, and `weft status` shows that count first, with where to find their names.

**Cost.** Three new fields in `transfers/failed`, which earlier releases ignore.

**Test.** `ARestartDropsNoRecordAndAFullListSaysHowManyItHasLost`.
