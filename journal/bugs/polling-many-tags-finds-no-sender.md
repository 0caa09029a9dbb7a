# Polling more than 64 tags with a limit of 0 never found a waiting send

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the client found it, with `repro_polling_many_tags_finds_no_sender.py`. The send timed out.

**The cause.** The 65th search dropped every late answer before its caller had come round again.

**The mend.** An answer that names a sender is kept without its slot. A search that finds no slot waits until the oldest question is 2 ms old.

**The cost.** Such a poll can take 2 ms longer than its limit.

**The test.** `test_polls_of_many_tags_find_a_send_with_the_last`.
