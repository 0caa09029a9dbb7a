# F10: a client's addresses fragmented

> **Bugs of 9d21989: clients and departures.** Addresses are handed out in turn only within the first 4 GiB.

**How it showed.** With 1 GiB of 64 allocated, an all-reduce was refused for want of room.

**The cause.** Each block followed the last, so that a freed address is not soon reused. Small blocks that live long were thereby strewn over all 64 GiB, and left no gap for scratch.

**The mend.** Only the first 4 GiB are handed out in turn. What does not fit there takes the lowest gap. A region for small blocks alone would have left the same fault to blocks of 50 MB.

**Test.** `test_blocks_that_live_long_leave_room_for_a_large_one` in `tests/system/test_client_limits.py`.

**The cost.** A freed address is reused sooner, and a large buffer's at once, after which its use is no longer recognised as a mistake.

**A second reader** read the mend and ran its tests, and found no fault. It was not attacked in any other way.
