# F23: a late rank got less than the timeout

> **Bugs of 9d21989: PyTorch and Python.** Hosts gave up before the timeout, so that the best informed was first. Now the others wait longer.

**How it showed.** A barrier with a timeout of 10 s failed after 9 s if the late rank was on the same host, and after 9.7 s if it was not. The review of 9d21989 saw it, and a tester of the clients measured it.

**Cause.** Hosts give up in order of how well they can name the culprit, and the last of them did so at the timeout.

**Fix.** The first now does. The daemon gives its own ranks the whole timeout, and hands the transport a ninth more, but at most a second more. The transport's own margins no longer grow beyond a timeout of 12 s.
Stretching alone would have ended an operation minutes after a long timeout. The PyTorch backend stretched its timeouts in the same way, and no longer does.

**Test.** `test_a_late_rank_is_given_the_whole_timeout`.

**Cost.** A timeout that blames another host comes up to a second after its time, where it came up to 4% before. Under a long timeout, hosts used to give up minutes apart. Now a host that began to wait over half a second
before the late rank's neighbours gives up first, and names the host with all its ranks. With the Python package of 0.3.1, timeouts are a ninth longer than they were. No format changed.

**A tester of this fix** left a rank out under timeouts of 3 s and 40 s, with the others staggered. No error came early, and each named the right host. One named the host where 0.3.1 names the rank, as above.
