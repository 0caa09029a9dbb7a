# A host that was briefly silent as a step timed out was voted out

> **Bugs of 0.4.0.**

An outside check of clients' records found it on real processes, with `repro_two_short_outages_evict_a_host.py` and `repro_brief_restart_evicts_a_sound_host.py`. It breaks P114 and P112.

**How it shows.** A step had a timeout of 4 s. One rank was 3 s late, and from 2.8 s on another host's daemon was down for 2.4 s. The others went on without that host when it had been away for 1.8 s. A plain call times out there. Beside a cable that drops the data class, a restart of 0.4 s as the timeout ran out cost a sound host its place too.

**Cause.** The timeout runs out on the sum of two waits, and names the host that is silent just then. `Proposer::is_silent` takes the suspect to have had its time, and gives it 250 ms at most. Nothing passes on for how long it has been silent. Beside the stuck cable, `QueueWatch::observe` also leaves the time that this host's echoes failed charged to the peer that then falls silent.

**Mend.** A culprit whose one silence has lasted under three quarters of the timeout is [marked as a guess](survivors-keep-the-faulty-host.md), so the vote waits for it in full. One that comes and goes is still a suspect. A peer that falls silent starts without the time that was charged to this host.

**What that mend broke.** An outside test found two faults in its first form. It counted only the silence that had been seen, so under a short timeout, or by an old warning, a whole silence passed for a guess, and two hosts that had lost each other failed the step (`repro_parted_pair_fails_the_step.py`). It now takes the longest that the silence can have lasted.
And a host that had also been late passed for one that comes and goes (`repro_small_delay_then_outage_evicts.py`). Only silences now count for that. `Survive.OneOfTwoHostsThatLoseEachOtherIsLeftOutUnderAShortTimeout` never ends without the first of these mends.

**Cost.** A host that dies late in a wait for something else now costs up to one more timeout. A silence within about a tenth of the timeout of its end can still count as whole.

**Tests.** `Survive.AShortOutageAsAStepTimesOutForAnotherCauseCostsNoPlace` and `test_a_late_rank_and_then_a_restart_cost_no_host_its_place`. Both cases were expected failures before the mend.

## What is left

A plain call still times out on the sum of the two waits, since the late rank's arrival does not renew the timeout of hosts that it has yet to reach. No mend has been tried (`tests/open_bugs/two_waits_add_up.py`).
