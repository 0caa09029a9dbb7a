# A call that waited for memory delivered others' results out of order

> **Bugs of 9d21989: PyTorch and Python.** Calls that are ended to make room are now ended in order.

**How it showed.** A second tester read it, as the sibling of a fault that the mend of F25 had brought. It was not shown on a real fabric.

**The cause.** When the PyTorch backend is refused memory for a call, it ends the large calls that are done, to free theirs. To end a call copies its result out, and it took them in any order. Of two asynchronous calls into one tensor, the earlier could land last.

**The mend.** It takes each queue's calls in order, and stops at the first that still runs. **Test:** `tests/python/test_room.py`. **The cost:** a call's memory is free only when those before it have ended.
