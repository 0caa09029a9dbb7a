# In PyTorch, a second `irecv` never meets its send while the first is put off

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `second_irecv_waits_for_a_put_off_one.py`. It breaks P37 and P108, and is **open**.

**How it showed.** One rank started a sum of a tensor from `weft.torch_backend.empty`, a receive into that, and a receive into another tensor. Its peer sent twice, and then summed. The group timed out. Ordinary memory, or two tags, avoid it.

**Cause.** The backend looks for no further send of a sender and tag until the last receive has ended, since the daemon might offer the same send again. A write into shared memory is put off until the sum has ended.

**Why it is open.** The library does not tell when a receive has met its send. A receive that was launched without that knowledge could take the wrong rank, or fail the group when its peer leaves. No mend has been tried.

**Test.** `second_receive_behind_one_that_is_put_off` in `tests/python/test_torch_receives.py`, expected to fail.
