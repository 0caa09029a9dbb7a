# A rank kept 180 bytes for every tag that it had used

> **Bugs of 0.4.0.**

An outside test of the client found it (B7, F90), with 210,000 tags that were not neighbours.

**Cause.** Each count took two nodes of a tree.

**Mend.** Runs of tags take 12 bytes each, in blocks of up to 64. The script that showed it measures 31 bytes for a tag in both directions together.

**Test.** `TakeUnderTwentyBytesForEachScatteredTag` in `tests/unit/client/call_counts_test.cc`.

**Cost.** A call with one of many tags copies a block of up to 768 bytes.

**Why it cannot be nothing.** The nth send with a tag meets the nth receive, and a daemon answers a repeated message by its number. So a rank must tell a used tag from a new one, and a set of scattered tags takes bits for each. The two ends use their tags in different orders, so neither can forget one alone.
