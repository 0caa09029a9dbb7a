# Two receives into one buffer timed out if blocking sends came in the other order

> **Bugs of 0.4.0.**

A second reader of the PyTorch backend's tests found it (D13).

**Cause.** A receive did not begin while an earlier call had yet to write its buffer.

**Mend.** It begins at once, takes its bytes into a copy, and [overtakes that call](a-send-succeeds-without-its-receive.md#behind-an-earlier-call). The library passes that call's progress on to the daemon, with its date, so that the receive's timeout still counts from there.
PyTorch's backend gives the library a receive from any rank only once its sender is known. If a later receive that overlaps its tensor has a send waiting, the earlier one gets scratch memory for the shared elements. It still holds that one up if they share part of an element, or part of a tensor on a device: the library takes lists of whole elements, under one accessor.

**Tests.** `test_receives_into_one_buffer_take_their_sends_in_any_order` in `tests/system/test_api_overtaking.py`, and `blocking_sends_in_another_order` and `blocking_sends_into_tensors_that_partly_overlap` in `tests/python/ranks/receives.py`.

**Cost.** Each such receive takes a copy of its own while the earlier ones are unfinished. So one still waits where to begin would gain nothing: behind a writer of its own queue.

**Not a bug.** That a failed message fails its group whatever its tag is a change of 0.4.0, with a step in the changelog.
