# A daemon that had restarted twice blamed itself for a peer's loss

> **Bugs of 9d21989: the transport.** A daemon that had restarted twice blamed itself for a peer's loss.

**How it showed.** After the mend of [H3](h3-a-restart-is-no-progress.md), soak seeds 25004 and 57063 broke *completion*. A host had lost its ranks with its power.
The daemon of a host that waited for it restarted twice, and its timeout said "the daemon keeps restarting".

**The cause.** A daemon that had run for less than half of the timeout was taken to know nothing against its peers. That is true of their silence, but this peer had answered,
and said that it did not know the operation.

**The mend.** Such an answer counts, once the daemon has run for an eighth of the timeout. Sooner than that it may only mean that the peer's ranks are reconnecting too.
The error still says that the daemon keeps restarting. Our first form left that out, and `Restarts.PutOffTheHostsOwnTimeoutOnlyOnce` caught it.

**Test.** `tests/unit/soak/restarted_witness_test.cc`. **The cost.** None: only the words and the culprit of an error change.
