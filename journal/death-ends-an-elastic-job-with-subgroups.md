# One death ended an `ElasticJob` that had subgroups

**Found by** an outside test of PyTorch, with `repro_one_death_ends_an_elastic_job_with_subgroups.py`. It breaks P241 and P260.

**How it showed.** In a grid, one rank saw the death in its column, and voted. Its partner in the row waited for it there, so the voters found no majority. A rank that closed early stalled the others likewise.

**Cause.** A vote, and `close()`, ended only the default group.

**Mend.** A rank aborts its other groups before it votes, and leaves them before it closes. Those that have lost no rank are formed again, in place, before the next attempt. So a call that one rank skipped cannot meet its next either.

**Cost.** After a vote, an all-gather and a barrier for each such group. A subgroup takes no call between a failed `commit()` and the next attempt, and a vote ends what a background thread, such as that of `async_save`, has under way in one. All ranks of a job need the same build of the package.

**Tests.** The cases `death_among_subgroups` and `close_among_subgroups` of `tests/python/test_torch_survivors.py`. Both hang without the mend.
