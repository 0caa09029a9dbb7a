# An idle group failed when another on its connection gave a frozen daemon up

> **Bugs of 0.4.0.**

A second reader of [the mend for many process groups](f23-many-process-groups.md) found it (D13).

**Cause.** The only way to keep a daemon that might wake from a call's buffers was to take back the client's whole memory.

**Mend.** The library withdraws only that group's calls. Their slots and copies stay with the daemon until it has let go or died. Buffers that it had in place become private memory, as the whole client's did.

**Test.** `tests/system/test_api_freezes.py`. A first mend, for copied buffers alone, failed half of its cases.

**Cost.** Such a buffer goes through a copy until it is freed. The whole client still fails if it has no other group, if the daemon froze in the middle of deciding one of those calls, if another group has the same buffer in place, or if what timed out was a join or a file (`tests/open_bugs/frozen_join_fails_the_client.py`). A failed join may be tried again under its id, which a daemon that wakes would find taken.

A question failed the whole client too. It now ends in another slot, and leaves its own to the daemon (`test_a_question_fails_alone`).
