# The ninth detour

> **Bugs of 9d21989: health and steering.** A sound direction was called blackholed, because its only sound detour was never tried.

**How it showed.** `weft soak --disputes --replay 2509`: "host10 called spine0>leaf3 blackholed", when only leaf3>spine0 lost packets, 5% of them.

**The cause.** Four faults elsewhere had broken eight of the sound direction's nine detours. While a cable loses less than a tenth, only the first eight are tried.
They lost 730 probes of 730, while the cable's own loop carried 95%. No fault of that cable can do both.

**The fix.** If a direction's detours lose eight in a row, and go on losing all while the own loop returns 16 times, each of 16 detours must lose before it fails, or all if there are fewer.
Probes then gather on the sound one. This holds until the counts start again, or the first probe back would narrow the choice once more.

**The tests** are `CableMonitorTest.DetoursThatLoseEverythingDoNotConvictACableThatCarriesMostProbes` and `Soak.BlamesNoDirectionWhoseOnlySoundDetourIsItsNinth`.

**The cost.** In that case the lossy direction is tried on as many detours too, which can delay its verdict. On this seed it came sooner. If all of 16 detours are broken, both directions are still blamed.
