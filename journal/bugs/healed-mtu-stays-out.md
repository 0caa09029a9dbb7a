# A link whose MTU had been wrong stayed out for two minutes

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, at 50 Mb/s under load. It breaks P57.

**Cause.** A probation must rule out a loss of 1%, which takes 1,700 probes. After a wrong MTU they are full-size, and get a fortieth of the link.

**Mend.** After 30 s, a run of 32 probes or more is enough, if none of the probation's was lost.

**Cost.** On so slow a fabric, a link that still loses 1% may return, and is then failed again. Shorter probations are as they were.

**Reproducer and test.** `CableMonitorTest.AHealedMtuComesBackWithinAMinuteThoughProbesAreRare`, which fails without the mend. The outside test now measures 44 s, for 116.
