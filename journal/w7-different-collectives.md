# W7: different collectives were not told apart

**How it showed.** A gather that met an all-to-all succeeded with its data. So did `reduce` against `all_reduce`, and `int8` against `int32`. A correct all-to-all in which only some ranks gave splits failed.

**The cause.** Three collectives announced themselves by the same empty broadcast, others by none, and each rank chose the method of an all-to-all from its own arguments.

**The fix.** Each has a roll call of its own type, with its root. The ranks of an all-to-all vote on whether all parts are equal, since a rank with equal parts cannot know that of the others.

**Tests.** `test_torch_cases.py`: `different_collectives` tries all 66 pairs of 12 calls; `all_to_all_with_any_splits`. The stand-ins of `test_many_ranks.py` play the new roll calls and the vote.

**The cost.** One more empty operation beside a `reduce`, a sparse all-reduce or a reduction of narrow integers. An all-to-all waits for a vote, and for earlier collectives. Neither was timed.
Ranks of one job need the same release of the package. An error quotes the other rank's roll call, and not the name of its call.

**A second reader** tried types that Weft moves as bytes: an all-gather of -1 as `float8_e5m2` gave -1.5 in `float8_e4m3fn`, and broadcasts and all-to-alls did likewise.
Now every collective of a type that Weft lacks has a roll call for it (`different_types`), which costs one or two small operations and was not timed. A coalesced call announces which such types it has, but not their places,
and `dist.broadcast` views 8-bit floats as `uint8` before any backend sees them.
Messages, and NumPy's calls, still compare such types by size alone: a roll call would be a message itself, which a receive from any rank could take, so the type belongs in the protocol. `tests/open_bugs/message_of_another_type.py` shows it.
