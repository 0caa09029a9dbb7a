# A short timeout was ignored beside or behind a long one

**How it showed.** A tester of the core left one rank stuck. A barrier with a timeout of 2 s still waited after 15 s, if a rank of the same host had called first with 1,800 s,
or if it was queued behind such a call and had not reached the transport: for want of a local rank, or while the roll call was open.

**Cause.** A host's operation took the timeout of the first rank to arrive. And of the calls that are not running, only the first of a queue had a deadline.

**Fix.** An operation has the shortest timeout of its parts. While the first of a queue lacks a rank, the calls behind it have deadlines too.
Behind running operations, the last of those keeps to the shortest timeout of the calls that wait, until they run.
The daemon could not judge that by itself: it is told of progress only once in 1/256 of the long timeout, and would fail a call behind a transfer that is going well.

**Tests.** `tests/system/test_api_timeouts.py`. **Cost.** In a group that has used different timeouts, each call and each end walks its queue. No format changed.

**Left.** The first of a queue has no timeout while it waits for its plan or for room in its user's share, as before, and nor have the calls behind it.

A message whose timeout is held (`weft_hold_timeout`) shortens nobody's. The first version of this fix did not know of holds.

A second tester put calls with 1.5 s behind longer collectives and sends that advanced, with and without a restart. None timed out.
