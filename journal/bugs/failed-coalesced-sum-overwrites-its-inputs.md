# A coalesced sum of two types that failed near its end overwrote its inputs

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_failed_coalesced_sum_overwrites_its_inputs.py`. Another rank aborted the group late in the call.

**The cause.** The sums are copied out of scratch tensors by a last call. The script's tensors were only its outputs, which the library may write before a call has succeeded.

**The mend.** That call swaps the two sets of tensors. The script's are then inputs too, which the library keeps intact after an error.

**The cost.** That local copy is twice as large. Sums of one type do not make it.

**The test.** `coalesced_sum_aborted_at_its_end`, run by `tests/python/test_torch_chained.py`.
