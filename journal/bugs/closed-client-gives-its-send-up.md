# After Python's `close()`, a send gave up at its timeout if the script still had an array

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_closed_client_gives_its_send_up.py`).

**Cause.** The array keeps the connection open, and the daemon took that for somebody waiting.

**Mend.** A flush after `weft_prepare_exit` marks the client's sends as let go, and they then try for a day. Waiting for one, or polling it, brings its timeout back. It costs nothing.

**Tests.** `UnawaitedFile.GoesOnOnceItIsLetGoUntilItsCallerWaitsAgain`, and `test_closing.py::test_a_send_goes_on_after_closing_though_an_array_keeps_the_connection`.
