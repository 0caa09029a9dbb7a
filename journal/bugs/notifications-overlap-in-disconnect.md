# Two notifications ran at once during `weft_disconnect`

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_notifications_overlap_in_disconnect.py`). The first asked for the second.

**Cause.** The pointer to the notifier was cleared before its thread had finished, so a second notifier was made.

**Mend.** The thread is joined first, and the notifier goes with the client.

**Cost.** None.

**Test.** `test_notifications_run_one_at_a_time_while_their_client_disconnects` in `tests/system/test_api_endings.py`.
