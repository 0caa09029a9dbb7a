# A call could time out if its daemon died just as it asked for a slice

> **Bugs of 0.4.0.**

A reading of the client found it. It was not seen on real processes.

**Cause.** The daemon marks a freed slice as wanted, and then wakes the library. If it died in between, the next one found the mark, and woke nobody.

**Mend.** The watchdog, which repeats lost announcements of outcomes, does so for all calls that are copied in slices.

**Cost.** One look at each such call in each tick.

**Test.** None: the daemon must die between two neighbouring instructions.
