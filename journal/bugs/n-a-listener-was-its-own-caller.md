# A listener was given its own host as its caller's

> **Bugs of 9d21989: PyTorch and Python.** `weft_find_caller` gave a listener that had joined its own host.

**How it showed.** Found by reading. Once the listener had created the group, `weft_find_caller` gave the listener's host, wherever the caller was. The NCCL plugin asks before it creates the group.

**Cause.** The daemon took any group that it had for a local caller's.

**Fix.** It gives the group's other host, and its own only if both ranks are there. No cost, and no format changed.

**Test.** `test_a_listener_that_has_joined_is_still_given_its_callers_host`.
