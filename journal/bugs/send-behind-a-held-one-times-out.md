# A send behind a held send timed its group out

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_send_behind_a_held_one_times_out.py`). The held send was waiting for the bytes of a held receive.

**Cause.** A stalled queue lent the shortest timeout of all its calls to the queue that it waited for.

**Mend.** Only the calls before a queue's first held one count.

**Cost.** None.

**Test.** `test_a_timeout_stands_still_behind_a_held_send_that_waits_for_a_held_receive` in `tests/system/test_api_overlaps.py`.
