# A send succeeded although its receive failed

A reading of the soak's check *what is sent is received* found it: the check left out every receive that ended with `WEFT_INVALID`. A receive into read-only memory, or by an accessor that fails, shows it.

**Cause.** The daemon acknowledged the last byte once it was in shared memory. The library copied it out afterwards.

**Mend.** The receiver holds back the last slot of each stream (`Requesters::may_finish_streams`) and asks the library for the copy (`OutputCopy` in `slot.h`). The library claims the success, copies, and tells the daemon.
A restarted daemon is told of such a success only once the copy is made.

**Tests.** The first four of `tests/system/test_api_joint_outcomes.py`. The soak now excuses only the receive whose write it made fail, and only if an earlier call had its buffer.

**Cost.** A receive that needs a copy takes one more exchange with its daemon and one more acknowledgement, and wakes the library's thread if nobody waits for it. A receiver that is paused holds up its sender. Receives into `weft_alloc`'s memory are as they were.
On a crowded machine, with unshaped links, a round trip of 1 KiB took 414, 435 and 601 µs before, and 461, 628 and 549 after, in alternate runs.

**Not chosen.** To test the memory as the receive begins costs less, but says nothing of an accessor, and the bytes would still not be in the receiver's memory when the send ends.

This mend caused two bugs: [a copy that advanced timed out](an-advancing-copy-times-out.md), and [an accessor held up other calls' senders](an-accessor-holds-up-other-senders.md).

## What is left

If an earlier call has yet to read or write the buffer, and needs more than a copy for that, the library only tests the memory and lets the sender go.
Let rank 0 send, wait, and then make two all-reduces, while rank 1 makes those first and then receives into the second's input. The write must follow that all-reduce, which follows the send's success.
So this program, which the guide allows, either never ends or writes after the send has succeeded. `tests/open_bugs/send_outruns_a_deferred_receive.py` is that program.
