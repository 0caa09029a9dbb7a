# A call that waited in the library failed at once if its daemon had been away for as long as its timeout

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_queued_call_fails_before_its_timeout.py`. The daemon was back 2 s into a timeout of 4 s.

**Cause.** The watchdog compared the waiting call's timeout with the silence since the earlier call began.

**Mend.** `Client::end_of_patience` counts each timeout from its own start, for both places that judge a silence.

**Cost.** None.

**Test.** `test_a_call_that_waits_in_the_library_counts_a_daemons_absence_from_its_own_start`.
