# Python's `done()` hid a send's failure from `weft status`

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_polled_send_fails_unrecorded.py`).

**Cause.** `done()` took the outcome by `weft_wait`, which counts as telling the application. So did the flush at a script's end, whose errors are only printed.

**Mend.** `done()` uses `weft_reap`, and a flush after `weft_prepare_exit` leaves the records alone. `wait()` and `close()` clear those that they raise.

**Cost.** That takes one more function, `weft_forget_file_failure`, since the request is gone by then.

**Test.** `test_closing.py::test_it_keeps_one_that_was_only_polled_until_that_is_raised`.
