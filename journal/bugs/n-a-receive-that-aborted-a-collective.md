# A receive that nobody waited for aborted a collective

> **Bugs of 9d21989: PyTorch and Python.** When its peers had left, an `irecv` aborted a group whose last collective was still finishing.

**How it showed.** A tester of the clients kept an `irecv` posted on a broadcast's root, whose cable lost half of what came in. The other rank received everything and left. 11 of 150 broadcasts then failed on the root, as aborted.

**Cause.** When no rank was left to send, the backend gave up the receive. Giving one up aborts its group, lest the next receive take its message. The broadcast was in that group, and still lacked an acknowledgement.

**Fix.** A receive that fails because its peers have gone aborts nothing, since no message can come. One from the rank itself still does, and so does one that fails because the daemon is down.

**Test.** `receives_that_nobody_is_left_for`.

**Cost.** None.
