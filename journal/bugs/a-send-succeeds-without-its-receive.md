# A send succeeded although its receive failed

> **Bugs of 0.4.0.**

A reading of the soak's check *what is sent is received* found it: the check left out every receive that ended with `WEFT_INVALID`. A receive into read-only memory, or by an accessor that fails, shows it.

**Cause.** The daemon acknowledged the last byte once it was in shared memory. The library copied it out afterwards.

**Mend.** The receiver holds back the last slot of each stream (`Requesters::may_finish_streams`) and asks the library for the copy (`OutputCopy` in `slot.h`). The library claims the success, copies, and tells the daemon.
A restarted daemon is told of such a success only once the copy is made.

**Tests.** The first four of `tests/system/test_api_joint_outcomes.py`.

**Cost.** A receive that needs a copy takes one more exchange with its daemon and one more acknowledgement, and wakes the library's thread if nobody waits for it. A receiver that is paused holds up its sender. Receives into `weft_alloc`'s memory are as they were.
On a crowded machine, with unshaped links, a round trip of 1 KiB took 414, 435 and 601 µs before, and 461, 628 and 549 after, in alternate runs.

**Not chosen.** To test the memory as the receive begins costs less, but says nothing of an accessor, and the bytes would still not be in the receiver's memory when the send ends.

This mend caused two bugs: [a copy that advanced timed out](an-advancing-copy-times-out.md), and [an accessor held up other calls' senders](an-accessor-holds-up-other-senders.md).

## Behind an earlier call

If an earlier call had yet to read or write the buffer, the library only tested the memory and let the sender go. An accessor could then still fail.
Let rank 0 send, wait, and then make two all-reduces, while rank 1 makes those first and then receives into the second's input. To wait for that all-reduce would deadlock.

**Mend.** The receive overtakes such calls (`call_engine_receives.cc`). They stand still while it saves the bytes that they have yet to read, each by its own accessor, and writes. From then on they read the saved bytes, and their writes pass over its own (`Diversion`).
Only a write into `weft_alloc`'s memory is still put off, since that cannot fail. Where a receive cannot overtake, its sender waits.

**Tests.** `tests/system/test_api_overtaking.py`, which replaces the script `send_outruns_a_deferred_receive.py`. The soak has lost its excuse for such receives.

**Cost.** Private memory for the saved bytes, which calls with the same buffer share. A receive may end before the calls that it has overtaken.

That first mend left two cases, which timed out if the earlier call needed the sender to go on. A reading of the code found both.

- **One call had yet to read what another was to write there.** Overtaken tensors in plain memory now share one stand-in for those bytes, for reading and writing. `test_overtaken_calls_pass_their_results_on` draws such chains. A receive behind them now begins at once, and so takes its copy earlier.
- **The receive's accessor named bytes that the daemon was sending in place**, so a swap that used to end timed out. The library now makes that buffer private, as for a frozen daemon, and the daemon reads on from the old pages. It goes through copies until it is freed, and a device that has pinned its pages keeps the old ones. The test is `test_a_swap_by_accessors_over_bytes_that_are_sent_in_place`.

**Still open**, in `tests/open_bugs/receive_cannot_overtake.py`. Two accessors may show the same addresses differently, so no stand-in can carry a result between them. And a buffer to which the daemon is writing cannot become private. The two tests that need a sender to wait now use these cases.

**Tried.** To hold the sender of a list that lies partly in `weft_alloc`'s memory deadlocked `test_a_receive_that_has_arrived_is_delivered_before_its_rank_has_left`. Such a list is now written in two parts.
To write at once and again in its turn was dropped by reasoning: the second write can fail too.
