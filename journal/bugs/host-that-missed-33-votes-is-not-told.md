# A host that had missed more than 32 votes was never told that it was out

> **Bugs of 0.4.0.**

**Found by** a reading of the code. It breaks P113: the rank got `WEFT_TIMED_OUT` at each call, and never `WEFT_EXCLUDED`. Newcomers answered for no earlier group but their parent.

**Cause.** Each rank kept the digests of 31 earlier votes.

**Mend.** A rank keeps one word, its group's generation. A first group draws that from its id, and each successor adds one. Questions carry it, and a host with a group that is two to 2^24 generations later answers "outdated". Invitations carry it too.

**Cost.** An invitation has eight more bytes, and either build reads the other's. Between builds from before and after this mend, a host that has missed two votes times out and is not told.

**Test.** `Votes.AHostThatMissedManyVotesIsToldAlsoByRestartedDaemons` now misses 100 votes, where it missed 32.
