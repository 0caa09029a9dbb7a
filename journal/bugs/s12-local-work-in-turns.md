# The other half of S12: local work in turns

> **Bugs of 9d21989: plans and groups.** Local work was bounded for each operation, and not for each turn of the loop.

**How it showed.** Once: 2,000 operations of a tenant within one host slowed another's all-reduce 80 times, and the host's sound cable was then called slow.

**The cause,** by reading. Each operation copied or reduced at most 64 slots when its timer ran, but the timers of all ran before any packet was handled: 128,000 slots for 2,000 operations.

**The fix.** Four operations get such a turn each time, in rotation. Local work that an arriving packet makes possible is still done at once.

**The test.** `local_work_test.cc` counts the slots that one turn of the loop does for a hundred operations, and sees that each gets its turn.

**The cost.** The timers still look at every operation each time, now for less work, so thousands of local operations take longer in all. Neither that nor the original case was measured on processes.
