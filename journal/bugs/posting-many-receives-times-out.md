# Posting 16,000 receives with a tag each ran out the timeout

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_posting_many_receives_times_out.py`). Each took longer than the last.

**Cause.** The arena walked all its blocks to find a gap.

**Mend.** `AddressSpace` keeps the gaps by size. Three more costs that grew with the number of queues are gone: a stalled queue is retried only by the call that it waits for, a failed group's waiting calls are dropped once, and inherited timeouts are worked out in batches. Calls on unaligned slices of shared memory take at most 4,096 mappings, and are copied beyond that.

**Cost.** Among more than 64 queues, a call may lend its timeout to a held message a sixteenth of that timeout late, and a second at most.

**Test.** `test_a_call_costs_no_more_among_thousands_of_queues` in `tests/system/test_api_overlaps.py`.
