# After an outage of the daemon, a receive succeeded with an earlier one's message

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_outage_shifts_messages_to_the_wrong_receive.py`. An `irecv` was posted, and the daemon was down for longer than the timeout.

**The cause.** The backend holds a receive in its inbox until a send is known. When its question to the daemon failed, it failed the held receives but not the group, so the next receive took their place.

**The mend.** A receive that nobody has asked for now outlasts the outage. If one has been asked for, the outage fails the whole group.

Starting named receives at once would also mend it, and was rejected. The library fails a group when a receive's sender leaves, so an `irecv` that is never needed would fail the other ranks' last calls. Each posted tag would also be a queue in the daemon.

**The cost.** None.

**The test.** `posted_before_a_long_outage`, run by `tests/python/test_torch_receives.py`.
