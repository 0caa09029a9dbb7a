# H10: a rank that is gone, on a new tag

> **Bugs of 9d21989: PyTorch and Python.** All ranks join an idle group at the start, and what it hears is passed on to tags and monitored barriers.

**How it showed.** After a rank had died, messages with a tag that it had not used, and every `monitored_barrier`, waited for their whole timeout.

**The cause.** Each of those is a Weft group that a rank joins at first use. No daemon knew that the rank belonged to it.

**The fix.** All ranks join one more group, `presence`, in which nothing is started. A thread asks after it four times a second, and passes a death on to the later groups.
A rank that *leaves* fails no group, so the thread also asks whether the ranks that are waited for have left. That needed `weft_group_has_left`: a receive that probes for one rank would fail the group for all.
A later group is aborted two seconds afterwards, and only if that rank has not left it too, in which case its daemon decides.

**Tests.** `test_torch_cases.py`: `dead_rank`, `departed_rank`, `departed_rank_among_others` and `others_go_on_after_a_rank_has_left`.

**The cost.** A third Weft group for each process group, and a thread for those that use messages. The error comes after about 2.5 s. The question is a tail on an old message, which a daemon of 0.2.0 ignores.
