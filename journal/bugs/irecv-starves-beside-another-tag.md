# With receives posted under two tags, one was never matched

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_irecv_starves_beside_another_tag.py`. A program that Gloo runs deadlocked.

**The cause.** The daemon kept one turn among senders for all of a rank's tags, so each tag's answer wound the other's back. Two threads could hide a sender from each other in the same way.

**The mend.** The question says which sender was named last. The library remembers that for each group and tag, and each search has its own copy.

**The cost.** The protocol between library and daemon is now version 6.

**The test.** `random_programs`, run by `tests/python/test_torch_receives.py`. Also `test_each_tags_senders_take_turns`.
