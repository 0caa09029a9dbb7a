# Sources that were locked while they were sent stayed open

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_sent_sources_stay_open_after_their_locks.py`). Under another process's locks, a sender ran out of descriptors. Under its own, removed files kept their space after the client was closed.

The library kept a source open under anybody's lock, and tried again only after later sends. But a process can hold a POSIX lock only while it has the file open. So a locked source is now kept only if the process has another descriptor of it, and `weft_prepare_exit` and `weft_disconnect` try all that were kept. The cost is a walk over the process's descriptors, in a side process, for each locked source.

`test_a_lock_of_another_process_keeps_no_source_open` and `test_disconnecting_closes_sources_that_are_locked_no_more` show it.
