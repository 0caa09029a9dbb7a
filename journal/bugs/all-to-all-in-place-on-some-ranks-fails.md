# A correct PyTorch all-to-all failed if it was in place on only some ranks

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_all_to_all_in_place_on_some_ranks_fails.py`. It took three hosts, and came with [another mend](some-ranks-succeed-although-others-differ.md). No release had it.

**The cause.** Each rank decided by its own tensors whether a sum of digests went first.

**The mend.** All ranks take part in that sum. One whose call is in place does not fail by its result, since it has overwritten its input.

**The cost.** An all-to-all in place makes the small sum too.

**The test.** `test_an_all_to_all_may_be_in_place_on_some_ranks_only`.
