# A process that waited to join an ElasticJob failed if its daemon was away for 10 s

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_paused_daemon_ends_a_waiting_newcomer.py`. Its timeout was 30 minutes.

**The cause.** The check that it reaches the job let its own error through.

**The mend.** Without a daemon it makes no offer, and waits on. If the outage lasts to its timeout, the error tells of that.

**The cost.** Each check connects anew, about five times a second.

**The test.** `test_a_newcomer_waits_on_while_its_daemon_is_down`.
