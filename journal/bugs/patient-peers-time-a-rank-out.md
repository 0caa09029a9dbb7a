# An advancing collective timed out on a rank whose peers had longer timeouts

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_patient_peers_time_a_rank_out.py`. One of 16 ranks had 1.5 s, and the others half an hour.

**Cause.** Each host of a chain asked for news of progress, and passed it on, at the pace of its own timeout. So the news aged by up to a second at each.

**Mend.** A query carries the shortest timeout that depends on it. A host that hears of a shorter one than its own asks at once, and keeps that pace until its operation ends.

**Cost.** A query uses four bits of the header that were zero. Release 0.4.0 ignores them, and keeps its old pace. Timeouts below a second get the pace of one second.

**Test.** `AChainOfPatientHosts.PassesNewsOnAsFastAsItsLastNeedsIt`.
