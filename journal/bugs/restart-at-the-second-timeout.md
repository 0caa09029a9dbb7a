# A brief outage in a step's second try failed the step, or cost a sound host its place

> **Bugs of 0.4.0.**

**Found by** an outside test of votes, with `repro_restart_at_the_second_timeout.py`. It breaks P112 and P114, and is mended in part.

**How it showed.** One host's cable dropped the data class, and a sound host's daemon was down for 1 s as the second attempt timed out. Of 12 groups, 1 to 3 got `WEFT_TIMED_OUT` on every rank. In two runs of five, another group left the sound host out.
A sweep in the simulator showed that a pause or a dead link does the same, at any time in the second try.

**Cause.** The second vote in a row that would keep all leaves out the host that the timeouts name, unless that name is [a guess](short-outage-evicts-a-host.md). The evictions had three causes:

- A silence that was over passed for one that comes and goes, and an old warning of it for one that had gone on.
- Only a peer's silence could be a guess. A host that was paused or cut off for a moment named itself firmly, and one firm name outvotes any number of guesses.
- A cable is held to be dead for a while after it is back. Data that the other fault dropped was charged to that cable.

The step failed because a guess hid the lasting fault, so the second vote kept all too.

**Mend.** `QueueWatch::may_be_passing` now covers all that an outage shows, on either side. It is a guess if it is over, or has taken under three quarters of the timeout, unless it has recurred in this stall.
So is the verdict on a cable whose host was seen to be out once. And if the second try at a step ends in a guess, each host votes by what the first try's timeout named firmly (`Service::suspect_for`).

**Tried and failed.** Going by data echoes, and not by the verdict, once a peer had been silent. A lost query passed for an outage, and `Faults.ATimeoutNamesTheHostBehindAWrongMtu` lost its hint. So the mend changes only what counts as a guess, and not whom a timeout names.

**Not chosen.** A third try after a guess. All ranks must count their tries alike, and one with the library of 0.4.0 would go on to its next step while the others repeated the last.

**Cost.** No packet changes. A host that held up a whole first try is left out even if it has recovered, should the second time out with only a guess.

**Tests.** `SurviveAnOutage.InTheSecondTryItCostsNeitherAPlaceNorAThirdTry` and `Votes.AGuessInTheSecondTryLeavesTheEvidenceOfTheFirst`. Without the mend, 14 of the former's 30 cases go wrong.
On real processes, with a closed lane, a timeout of 6 s and a restart, pause or dead link of 1.5 s, 8 groups of 48 lost the sound host before, and none after.

## What is left

With outages of 1 s and 4 s under a timeout of 8 s, the sweep still loses a sound host in about 1% of its cases, where it lost one in 16%. `tests/open_bugs/outage_in_the_second_try.py` has both kinds:

- A host that knows of an outage only by a warning cannot tell when it ended. It allows for that, or two hosts that have lost each other would both be guesses, so an outage of half the timeout can count as whole. A witness that took back its warning would mend it, and has not been tried.
- A link that was dead for too short a time to be seen as an outage still leaves a verdict. On a slow link that verdict can last for most of the try.
