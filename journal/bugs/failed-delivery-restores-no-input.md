# A call in place whose delivery failed left its input half overwritten

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_failed_delivery_restores_no_input.py`). An accessor's last write failed, or a list had a read-only buffer.

**Cause.** Inputs were restored only for failures that came before the delivery.

**Mend.** An output that lies over any unfinished call's input is delivered whole or not at all. Memory is checked before the first byte is written. After an accessor fails, the input is restored from its copy, or from bytes that were read just before. If that fails too, the error says that the input is not intact.

**Cost.** One more check of a large output in place. With an accessor, one more read of an output that covers only part of its input or another call's, and a large call keeps the whole copy of its input.

**Test.** `test_an_accessor_whose_last_write_fails_leaves_the_input` and the one after it, in `tests/system/test_api_overlaps.py`. The soak fails writes too.
