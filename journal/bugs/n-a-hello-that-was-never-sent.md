# A hello that was never sent

> **Bugs of 9d21989: files.** A client whose user had too many descriptors in flight never reconnected.

**How it showed.** A tester of the core restarted a daemon under twelve processes of an ordinary user, with 300 sends of files each. One to three never reconnected, in 5 runs of 5.

**Cause.** Linux passes no descriptor while its user has more in flight than `ulimit -n`, and the first clients to return had used that up. The library ignored the refusal of its hello, which carries its memory, and both ends waited for ever.
Root is exempt, so no test had met it.

**Fix.** The hello waits in the backlog like any message. After such a refusal the library tries again every 5 ms. Before, it polled for room that the socket had all along, and so spun.

**Test.** `tests/system/test_descriptors_in_flight.py`, for the first connection and for a later one. It costs nothing.
