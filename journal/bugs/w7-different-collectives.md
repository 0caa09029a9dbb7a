# W7: different collectives were not told apart

> **Bugs of 9d21989: PyTorch and Python.** Each collective that Weft has no operation for begins with its own empty one.

**How it showed.** A gather that met an all-to-all succeeded with its data. So did `reduce` against `all_reduce`, and `int8` against `int32`. A correct all-to-all in which only some ranks gave splits failed.

**The cause.** Three collectives announced themselves by the same empty broadcast, others by none, and each rank chose the method of an all-to-all from its own arguments.

**The fix.** Each has a roll call of its own type, with its root. The ranks of an all-to-all vote on whether all parts are equal, since a rank with equal parts cannot know that of the others.

**Tests.** `test_torch_cases.py`: `different_collectives` tries all 66 pairs of 12 calls; `all_to_all_with_any_splits`. The stand-ins of `test_many_ranks.py` play the new roll calls and the vote.

**The cost.** One more empty operation beside a `reduce`, a sparse all-reduce or a reduction of narrow integers. An all-to-all waits for a vote, and for earlier collectives. Neither was timed.
Ranks of one job need the same release of the package. An error quotes the other rank's roll call, and not the name of its call.

**A second reader** tried types that Weft moves as bytes: an all-gather of -1 as `float8_e5m2` gave -1.5 in `float8_e4m3fn`, and broadcasts and all-to-alls did likewise.
A roll call for each such type mended that, but not messages, NumPy's calls, or the places of types in a coalesced call. A message can have no roll call: that would be a message itself, which a receive from any rank could take.

**So the type is now in the protocol.** `weft_name_type` gives a type that is handled as one of Weft's and has a name. The name follows a `Submit`, and the daemon puts it into the operation's description, which
all ranks already compare. Python names every type that Weft lacks, from the array's own `dtype`, so no call can forget to. The roll calls for types are gone. A name of more than 48 characters ends in a 64-bit hash of the whole.
A sibling was mended with it: one rank's input and output could be of two types that NumPy lacks, since both were shown to it as raw bytes.

**Tests.** `different_types` and `different_types_in_messages_and_lists` in `test_torch_cases.py`, and `test_types_of_one_size_are_told_apart` in `test_numpy.py`.

**The cost.** One more call of the library for each operation on such a type, which was not timed. An array of int8 no longer meets `WEFT_BYTES`. A daemon of 0.3.0 would ignore the name, so the library refuses it such an operation.
`dist.broadcast` views 8-bit floats as `uint8` before any backend sees them, and a script may do the same on purpose, so Weft is there asked for bytes, and moves them.

**A second tester** sent messages between the packages of 0.3.0 and 0.3.1, on daemons of either. Byte orders and long names were told apart, and an older daemon was refused. An older package's int8 is still bytes, and so meets uint8.
