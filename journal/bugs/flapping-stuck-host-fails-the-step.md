# A stuck host whose cable also flapped slowly was kept, and the step failed

> **Bugs of 0.4.0.**

**Found by** an outside test of [an earlier mend](restart-at-the-second-timeout.md), which caused it, with `flapping_stuck_cable_fails_the_step.py`. It breaks P112. No release had it.

**How it showed.** One host's cable dropped a lane's port, and was also down for 4 s in every 8 s, which was the timeout. In 10 groups of 14 every rank got `WEFT_TIMED_OUT`.

**Cause.** Each try saw one outage, which by itself could be passing. So both ended in a guess about the same host, and both votes kept all.

**Mend.** If the second try's guess rests on an outage, and the first named the same host, that host comes and goes, and the vote holds it against it (`Service::suspect_for`). Guesses with no evidence still count for nothing.
An abort has no room to tell the two kinds apart, so only a host that has made the guess itself names the suspect. One is enough.

**Cost.** No packet changes. A host that is briefly out as each of two tries in a row times out is left out, as one that is out twice in one try is.

**Test.** `Survive.AStuckHostWhoseCableAlsoFlapsSlowlyIsLeftOutInTwoTries`. On real processes all 6 groups of the script now go on without that host.
In 700 simulated cases with one faulty host, two with a cable at 1% of its rate still take about five timeouts to lose it, where they took two before the earlier mend. Their steps succeed.
