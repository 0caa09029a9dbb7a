# With hundreds of tags posted, each message took a pass over all of them

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_posted_tags_take_quadratic_time.py`. 400 messages took 18 s.

**The cause.** The inbox put one question to the daemon for each tag.

**The mend.** `weft_find_tag` gives the next tag that has a send, and the inbox skips to that.

**The cost.** One more function in the C API, and one more question for each receive that the inbox's thread matches.

**The test.** `very_many_posted`, run by `tests/python/test_torch_receives.py`.
