# One job's many waiting messages delay another job

**Found by** an outside test of the core, and the test of full limits. It breaks P77 and P117, and **is still open**.

**How it showed.** Beside 12,000 to 40,000 waiting tags, another job's unreachable timeout of 2 s took 3.6 to 16 s. At a load of 110 on 32 cores, meeting 34,768 sends stopped a daemon for 4.5 s in one run of two.

**Cause.** Not traced. By reading, queues that began together ask in one burst, and a short unreachable timeout escapes the crowd's budget.

**Mend.** None has been tried.

**Cost.** None.

**Reproducer and test.** `test_sends_that_each_wait_under_a_tag_of_their_own`, in `tests/system/test_full_limits.py`, is an expected failure for the stall. The late timeout has no test.
