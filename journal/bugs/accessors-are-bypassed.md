# Accessors were ignored for addresses in shared memory, and the sum was wrong

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_accessors_are_bypassed.py`). The call succeeded.

**Cause.** A loan looked up all addresses in the arena.

**Mend.** Those behind an accessor are not looked up, so the tensor is always copied.

**Cost.** None.

**Test.** `test_accessors_are_used_even_for_addresses_in_shared_memory` in `tests/system/test_api_overlaps.py`. The soak draws accessors and strides in both kinds of memory.
