# An early `close()` ended the others' last attempt, and nothing told the script

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, in [the mend of a stall](early-close-beside-messages.md). Another found the count that runs ahead, with `close_cuts_a_second_evaluation_short.py`.

**How it showed.** Two ranks exchanged messages in the default group, in a last attempt that they never committed, while the third closed. Their block ended early, and `close()` returned as usual.

**Cause.** A closer made way for any unfinished call in a group of all ranks, whomever it waited for. The note of such a wait also outlasted it, and its number ran ahead on ranks that had once made an extra attempt. Only `commit()` told of a block that had ended early, and only of the last.

**Mend.** A closer says in the store that it closes, with its step and the attempts since. A rank that is further on answers if it now waits for that rank, or in a collective that includes it (`closers.py`). A receive from any rank counts once no other rank has got on for 10 s.
After an attempt that was cut short, the next `commit()` says no, even if another attempt lies between. If none follows, `close()` raises `AbortedError`.

**Cost.** Every rank asks the store five times a second, and all together at most 500 times, so 16,384 ranks may take over a minute to let a closer go. A receive from any rank that is meant for a closer takes 10 s longer to fail.
It also fails, with an error, if it is meant for another and all ranks spend those 10 s in the same calls, as in one slow transfer. A script that skips its last `commit()` now gets an error if a loss has cut that attempt short.

**Test.** `tests/python/test_torch_early_close.py`. Nine of its cases fail without the mend.
