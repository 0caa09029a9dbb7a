# A PyTorch broadcast, gather, scatter or all-to-all could succeed on some ranks although two others differed

> **Bugs of 0.4.0.**

**How it showed.** A comparison with 0.3 found it. Their results were right, and their next call failed.

**The cause.** A broadcast's host needs only its neighbours, and in the others only the two ends of a part compare its size.

**The mend.** A gather and a scatter have the size in their label. Among more than two hosts, a labelled barrier goes before a broadcast, and a sum of digests of the sizes before an all-to-all. An all-to-all in place ignores that sum, since it cannot fail once it has overwritten its input. The C API's broadcast is left as it was.

**The cost.** Those two calls each make one more small collective, beside their own. A broadcast's root waits until all ranks have called. All ranks of a job need the same release of the package.

**The test.** `test_no_rank_succeeds_in_a_call_in_which_two_others_differ`.
