# `weft send` failed when its own daemon paused for a second or two

> **Bugs of 9d21989: clients and departures.** `weft send` asked after its progress with a timeout of 1 s, which a pause of the daemon turned into a failure.

**How it showed.** A tester of the clients stopped the sending daemon for 3 s under `weft send --timeout 60s`. The command said that the daemon was frozen and exited with 1. The file was saved all the same.

**Cause.** To show progress, the command asked about the file with a timeout of 1 s. A daemon that is frozen for the timeout of any one request makes the library give up the whole client.

**Fix.** The question has the transfer's timeout, and is asked on a thread that the command does not wait for. A second client would have done too, but it takes one of a tenant's places, and connecting to a frozen daemon takes 10 s to fail.

**Test.** `test_a_pause_of_the_senders_daemon_costs_only_time`. **Cost.** None.

A second tester paused either daemon and killed the sender's. The send outlasted faults shorter than its timeout, and failed in time under longer pauses.
