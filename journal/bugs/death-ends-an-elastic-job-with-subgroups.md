# One death ended an `ElasticJob` that had subgroups

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_one_death_ends_an_elastic_job_with_subgroups.py`. It breaks P241 and P260.

**How it showed.** In a grid, one rank saw the death in its column, and voted. Its partner in the row waited for it there, so the voters found no majority. A rank that closed early stalled the others likewise.

**Cause.** A vote, and `close()`, ended only the default group.

**Mend.** A rank aborts its other groups before it votes, and leaves them before it closes. Those that have lost no rank are formed again, in place, before the next attempt. So a call that one rank skipped cannot meet its next either.

**Cost.** After a vote, an all-gather and a barrier for each such group. A subgroup takes no call between a failed `commit()` and the next attempt. All ranks of a job need the same build of the package.

**Tests.** The cases `death_among_subgroups` and `close_among_subgroups` of `tests/python/test_torch_survivors.py`. Both hang without the mend.

## What that mend broke

An outside test of PyTorch found these bugs in it, and beside it.

- **Checkpoints mixed two steps.** A vote aborted one rank's `async_save`, while another's thread was between two calls. That went on in the group that had been formed again, and met the next save. Now a rank aborts only groups on which its step has called: from its own thread, autograd or a callback. A voter may not have reached a group in which others wait, so a thread of each rank asks five times a second whether the default group has failed, and aborts them then.
- **A second death stalled the forming** for the subgroup's timeout, since a new group cannot tell a dead rank from a late one. A barrier in the default group now comes before that wait.
- **A group made after `commit()` was taken for an old one** of the same ranks. Groups are now labelled as soon as a vote has changed the ranks.
- **A lasting subgroup broadcast from another root** once a death had renumbered the ranks, as it did before that mend. PyTorch's table of its ranks is now renewed with the vote, and a group that has lost a rank is aborted for good.
- **A call between two steps failed** in a subgroup that was whole. Only a group with an unfinished call is now aborted. One in which the loss cut a call short still takes none until the next attempt (`call_between_steps_in_an_interrupted_subgroup`, expected to fail).
- **A slow callback of a failed attempt called on the survivors' group**, which ended the job. A failed attempt now waits for its callbacks too.

**Cost.** That thread and its questions, during attempts that call on subgroups. A vote no longer ends what a background thread has under way, so an attempt that waits for such a thread's calls is not released by it.

**Tests.** `death_beside_a_background_thread`, `death_before_a_subgroups_first_call`, `death_as_subgroups_are_formed`, `subgroup_whose_ranks_are_renumbered`, `slow_callback_of_a_failed_attempt` and `new_subgroups_after_a_commit`, in the same file.
