# A host that is briefly silent as a step times out is voted out

**Open.** An outside check of clients' records found it on real processes. It breaks P114 and P112.

**How it shows.** A step had a timeout of 4 s. One rank was 3 s late, and from 2.8 s on another host's daemon was down for 2.4 s. The others went on without that host when it had been away for 1.8 s. A plain call times out there. Beside a cable that drops the data class, a restart of 0.4 s as the timeout ran out cost a sound host its place too.

**Cause.** The timeout runs out on the sum of two waits, and names the host that is silent just then. `Proposer::is_silent` takes the suspect to have had its time, and gives it 250 ms at most. Nothing passes on for how long it has been silent. Beside the stuck cable, `QueueWatch::observe` also leaves the time that this host's echoes failed charged to the peer that then falls silent.

**No mend has been tried.** A culprit that has been silent for much less than the timeout could be [marked as a guess](survivors-keep-the-faulty-host.md), so that the vote waits for it in full. A host that comes and goes must still be left out after a fruitless vote, and a death must not cost two timeouts.

**Tests.** `tests/open_bugs/restart_beside_a_stuck_cable_evicts.py` and `test_a_late_rank_and_then_a_restart_cost_no_host_its_place` are expected to fail.
