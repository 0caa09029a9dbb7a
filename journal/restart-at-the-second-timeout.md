# A brief restart at a step's second timeout fails the step

**Found by** an outside test of votes, with `repro_restart_at_the_second_timeout.py`. It breaks P112 and P114, and is **open**.

**How it showed.** One host's cable dropped the data class, and a sound host's daemon was down for 1 s as the second attempt timed out. Of 12 groups, 1 to 3 got `WEFT_TIMED_OUT` on every rank. In two runs of five, another group left the sound host out.

**Cause.** The silent host outranks the evidence from echoes, and is [only a guess](short-outage-evicts-a-host.md). So the vote keeps all, and is the second that does, which ends the step. Before that rule the sound host was left out in 8 groups of 12, which was worse. The evictions that remain were not traced. No mend has been tried.

**Test.** `tests/open_bugs/restart_at_the_second_timeout.py`, expected to fail.
