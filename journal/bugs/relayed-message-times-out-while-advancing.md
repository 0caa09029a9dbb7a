# A group timed out while a rank waited to forward a message that was still arriving

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_relayed_message_times_out_while_advancing.py`. The error said that the rank had not started the call.

**Cause.** A call that needs the buffer of a call in another queue waits in the library. Its daemon knew nothing of it, and took the rank to be late.

**Mend.** The library tells its daemon which queue waits for which (`Dependency`), and tells a restarted one again. If every missing rank waits so, the awaited operation answers the queries of other hosts, and its progress counts for the ranks of this one. To count any progress in the group would have been simpler, but a busy rank that skips a call would then never time out.

**Cost.** Two more messages to the daemon for each such wait. They are new in version 6 of that protocol. A call that waits for shared memory, and not for a buffer, is still unknown to the daemon.

**Test.** `test_api_dependencies.py`.
