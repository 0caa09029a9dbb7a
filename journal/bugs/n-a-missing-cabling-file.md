# A missing cabling.toml undid the cabling

> **Bugs of 9d21989: the controller and keys.** A controller without `cabling.toml` replaced the cabling by a full grid.

**How it showed.** In a fabric made from a plan, the controller restarted from a directory without `cabling.toml`. It served the whole room as a grid, and hosts used a spine that had been called safe to unplug. A tester of the operator's tools found it in 0.3.1.

**The cause.** The grid has no origin, and cablings of different origins are not ordered, so that an earlier fabric's disks never win. The controller's own record and every host's copy were ignored.

**The fix.** A grid that no copy has borne out (`may_lack_members`) gives way to a cabling that has an origin. The controller learns such a cabling, even after it has begun to serve, and hosts refuse to give it up. A new fabric's grid is never in that doubt.
Letting every cabling follow every grid was considered. Records from before they named their fabric would then pass from an earlier fabric into a new one.

**Test.** `AControllerWithoutTheFileKeepsTheCablingInForce` and `AGridThatWasGuessedGivesWayToAHostThatAnswersLate`.

**The cost.** No format changed. If the controller of a true grid has lost its record, and the first host to answer holds an earlier fabric's record that names no fabric, that cabling is taken.
