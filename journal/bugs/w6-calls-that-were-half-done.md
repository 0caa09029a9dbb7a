# W6: calls that were half done

> **Bugs of 9d21989: PyTorch and Python.** Every call is checked before any is started, and what does not fit waits its turn.

**How it showed.** A coalesced all-reduce of 3,000 tensors raised `InvalidError` after starting a different number on each rank. A script that went on got 2,999 wrong sums.

**The cause.** Each tensor was checked and started in turn, and a client has 1,024 requests. A bad tensor late in a list did the same, in all the coalesced calls.

**The fix.** An operation first becomes a checked `Call`. Only then are all queued, and they start as room comes. A queue with nothing in flight has half of the room kept for it, so that sends cannot starve receives.
If a start fails or is interrupted, the group is aborted, since the ranks would be out of step. After a failed collective all later ones fail too.

**Tests.** `test_torch_cases.py`: `more_than_fit_in_flight` and `refused_calls_do_nothing`.

**What failed.** At first the finisher looked at every message on each pass, and 6,000 did not end in two minutes. It now looks at the first for each peer and direction.

**The cost.** One queue has at most 256 requests in flight. Time was not measured. A tensor for which there is no memory now ends the group.

**A second reader** tried twelve threads, with 400 unwaited all-reduces each, on groups that partly share connections. All sums were right. The tensors of a coalesced call are matched one by one,
so where the ranks' lists differ in length the shorter succeeds, as separate calls would.
