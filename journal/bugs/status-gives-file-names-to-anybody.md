# The status gave the names and paths of users' failed sends to whoever reached the controller's port

> **Bugs of 0.4.0.**

An outside test of files found it, and left no script.

**Cause.** The status was the same for every reader.

**Mend.** Names and errors are hidden unless the request proves that it has the token.

**Cost.** `weft status` without the token shows only the hosts and the times.

**Test.** `test_send_unawaited.py::test_its_name_is_shown_only_with_the_token`.
