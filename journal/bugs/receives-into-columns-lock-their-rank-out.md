# 20,000 receives into the columns of one matrix timed their group out

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_receives_into_columns_lock_their_rank_out.py`). A send of that rank waited 13 s for the lock.

**Cause.** The index of buffers compared a call with all whose hulls overlap its own, as all columns' do.

**Mend.** It orders strided buffers by where their rows begin within the period of their strides, and skips those that cannot meet.

**Cost.** None. Buffers whose strides are unrelated are still compared in pairs.

**Test.** `AColumnIsFoundAmongThousandsAboutAsQuicklyAsARow` in `tests/unit/client/buffer_index_test.cc`.
