# A send succeeded although its receive was aborted

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_send_succeeds_and_its_receive_fails.py`). The receiver disconnected in the middle of a swap in shared memory.

**Cause.** Disconnecting failed every call, whatever its slot held.

**Mend.** See [disconnect-lets-a-peer-receive-zeros](disconnect-lets-a-peer-receive-zeros.md): the slot decides, and what has arrived is delivered. A send that the daemon has won succeeds too.

**Cost.** None.

**Test.** `test_a_receive_whose_send_has_succeeded_does_so_too_when_its_client_disconnects` in `tests/system/test_api_endings.py`.
