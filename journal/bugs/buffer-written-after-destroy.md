# Ordinary memory was written after `weft_group_destroy` had returned

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_buffer_written_after_destroy.py`). A receive had arrived in a copy, and waited for a collective that was to read its buffer.

**Cause.** A call that had failed kept its claim on its buffers until it ended, which took the daemon. Only then was the receive delivered.

**Mend.** A failed call at once gives up every buffer that the daemon does not share, so the receive is delivered before its rank has left. Of a list that mixes both kinds of memory, the ordinary part is. The header now says that a later call which succeeds may overwrite the input of one that fails: its sender has been told of the success.

**Cost.** None.

**Test.** `test_a_receive_that_has_arrived_is_delivered_before_its_rank_has_left` in `tests/system/test_api_endings.py`, and the soak's "memory is left alone".
