# When one machine's compile failed, the other ranks waited ten minutes beyond their timeout

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_failed_compile_holds_other_ranks_ten_minutes.py`. They printed nothing.

**The cause.** A key in the store said that a rank was compiling, and nothing took it back.

**The mend.** The rank raises a counter every second. Beyond their timeout the others wait 15 s at a time, for as long as that moves.

**The cost.** None.

**The test.** `test_ranks_wait_no_longer_once_a_compile_is_over` and `test_a_rank_asks_for_patience_until_it_has_compiled`.
