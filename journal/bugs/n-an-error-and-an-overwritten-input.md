# A PyTorch call that raised had overwritten its input

> **Bugs of 9d21989: PyTorch and Python.** Results that may yet be refused wait in stand-ins.

**How it showed.** A tester of the clients killed a rank during a large and a small all-reduce. The small one raised, and its tensor held the sum. An uneven all-to-all in place kept parts of other ranks. A retry would have been wrong.

**Cause.** A collective fails with any of its own operations, and with the collectives before it. But each operation delivered its result as soon as it had succeeded.

**Fix.** Such a result goes to a stand-in, and is copied when all has ended well. That covers an all-reduce, and a reduce-scatter in place, that is coalesced or starts behind an unfinished collective; `reduce`; and a gather or all-to-all in place.

**Not done:** to let the later success stand. After a mismatch the ranks are out of step and its sum is wrong, and a rank may hear of a mismatch only as another's abort or death.

**Test.** `inputs_are_intact_after_an_error`.

**Cost.** One more buffer and copy for each of those calls, so also for DistributedDataParallel's buckets when several are in flight. The time was not measured.

**A second tester** found one more: an all-gather behind an unfinished collective, whose input is a part of its output other than the rank's own. It has a stand-in too. The usual form in place needs none, since it rewrites the same bytes.
