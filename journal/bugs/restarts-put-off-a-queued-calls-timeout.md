# The timeout of a call that waited in the library began again with each restart of its daemon

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_restarts_put_off_a_queued_calls_timeout.py`. With a timeout of 3 s it still waited after 24 s.

**Cause.** The slot of the call before it held the length of that timeout, but its start lay in the daemon's memory.

**Mend.** The start is kept in the slot too. The library clears it whenever it changes the length.

**Cost.** The slot's layout changes, within version 6 of the protocol between library and daemon. An error's message has 8 bytes less room.

**Test.** `test_restarts_do_not_put_off_the_timeout_of_a_call_that_waits_in_the_library`.
