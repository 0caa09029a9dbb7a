# Of 1,000 files that shared a sound link, hundreds timed out while the others advanced

> **Bugs of 0.4.0.**

An outside test of files found it, with 1,000 files of 120 kB at 50 Mb/s and a timeout of 4 s.

**Cause.** Each file got the link every 1.4 s. That is over an eighth of its timeout, so both of its ends asked after each other. The receiver took in 11,600 queries and reports a second, and data fell from 640 packets a second to 390. With more files, or a slower link, one round alone outlasts the timeout.

**Mend.** Where 16 or more streams run to one peer, or from one, each counts the others' progress as its own. One stops doing so once it has sent 16 packets in vain, while it waits for its source, or when its receiver falls silent. All 1,000 now arrive, with no query at all.

**Tried.** Not letting starved files send out of turn made no difference.

**Cost.** A file that is stuck among many that advance times out later, by up to 16 rounds.

**Test.** `test_files_wait_for_one_link_for_as_long_as_others_advance`, which fails without the mend.
