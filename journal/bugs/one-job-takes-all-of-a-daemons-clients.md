# One PyTorch job took all 256 of a daemon's clients

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_one_job_takes_all_of_a_daemons_clients.py`. It had 32 ranks on the host, in 8 groups. No other job could start there.

**The cause.** Each group opened a connection until the daemon refused.

**The mend.** Further connections are spare ones, which are refused once half of the places are taken.

**The cost.** On a crowded host more groups share a connection, and so their fate under a frozen daemon.

**The test.** `test_a_jobs_groups_leave_the_last_places_to_other_jobs`.
