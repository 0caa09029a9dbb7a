# After a restart, a job that had ended kept its places for 30 s

> **Bugs of 0.4.0.**

**Found by** an outside test of tenants. A job with 150 connections outlasted its daemon's restart, and then ended. The next job got only 106, and was told that the daemon had 256 clients.

**Cause.** A [reserved place](n-turned-away-after-a-restart.md) stays so when its client goes, and only the daemon's start asked whether its process had ended.

**Mend.** The daemon asks again before it turns a client away.

**Cost.** In those 30 s, each refusal takes three system calls for each living process that has yet to return.

**Test.** `test_no_place_is_kept_for_a_process_that_has_ended_since_the_restart` fails without the mend, on a private daemon and on a shared one.
