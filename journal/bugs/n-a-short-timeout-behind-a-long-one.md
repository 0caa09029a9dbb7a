# A short timeout was ignored beside or behind a long one

> **Bugs of 9d21989: clients and departures.** A host's operation had the timeout of its first rank, and a call that was not running had none.

**How it showed.** A tester of the core left one rank stuck. A barrier with a timeout of 2 s still waited after 15 s, if a rank of the same host had called first with 1,800 s,
or if it was queued behind such a call and had not reached the transport: for want of a local rank, or while the roll call was open.

**Cause.** A host's operation took the timeout of the first rank to arrive. And of the calls that are not running, only the first of a queue had a deadline.

**Fix.** An operation has the shortest timeout of its parts. While the first of a queue lacks a rank, the calls behind it have deadlines too.
Behind running operations, the last of those keeps to the shortest timeout of the calls that wait, until they run.
The daemon could not judge that by itself: it is told of progress only once in 1/256 of the long timeout, and would fail a call behind a transfer that is going well.

**Tests.** `tests/system/test_api_timeouts.py`. **Cost.** In a group that has used different timeouts, each call and each end walks its queue. No format changed.

A message whose timeout is held (`weft_hold_timeout`) shortens nobody's. The first version of this fix did not know of holds.

A second tester put calls with 1.5 s behind longer collectives and sends that advanced, with and without a restart. None timed out.

## A call that waits for room or for a plan

**How it showed.** Found by reading, with the fix above. The first call of a queue had no timeout while it waited for room in a tenant's share, and nor had those behind it. Behind 2,048 sends with 1,800 s, a call with 1 s waited for them.

**Fix.** It now times out, and so do those behind it. Progress of the operations that have the room counts as its own, but not of those that passed it, which may never stop coming.
One that waits for a plan counts its user's finished plans, and has a second more. That part has no test: plans are finite, and only a starved thread would show it.

**Tests.** `test_a_call_that_waits_for_room_keeps_its_timeout`, and `test_a_call_waits_for_room_while_those_that_have_it_advance` against overcorrection.

**Cost.** A call that would have found room after a longer stall now fails. The daemon hears of progress once in 1/256 of a timeout, so it may also fail behind a transfer whose timeout is 256 times its own.
