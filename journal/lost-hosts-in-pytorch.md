# Lost hosts in PyTorch

> **Collectives and clients.** Shrinking, reconfiguring with no store, torchrun's rendezvous, and DDP that takes a host back.

**The problem.** A job waited 30 minutes for a host that `weft status` had named in two seconds. One with a cut cable joined every restart of an elastic torchrun. `shrink_group` and `_reconfigure` were refused.

| decision | options | why |
|---|---|---|
| `shrink_group` | the vote; a subset | PyTorch's caller names the ranks, which may be single ones or a majority, and the excluded do not call. So it is a subset, and one successor is the caller's business |
| `_reconfigure` | meet in the store, as Gloo does; put all in the handles | A handle has the host and 96 random bits, and the id is a digest of the uuid and all handles. That leaves one join and one barrier, and works when the store has died with rank 0 |
| before the first `_reconfigure` | no group; a group of one | It holds the connection and the timeouts, so no other code meets a null group |
| keeping a host out of torchrun's rendezvous | the workers refuse; a rendezvous backend of our own; wrap PyTorch's | The agent joins whatever its workers do, and ignoring SIGTERM buys 30 s. Our own backend needs a flag that nobody would know of. So an entry point wraps `c10d` and `etcd-v2`. It uses five private names, which the test covers |
| which agents wait | all; those on Weft | A Gloo job on the same machine must not. Workers name their sockets in a file of the agent's, which also serves hosts with a daemon for each adapter |

The test of the rendezvous hung once in five runs, before any fault. With torchrun's shared store, only the first round publishes that store's address, so an agent that comes later waits for it in vain.
Starting one 4 s late showed that at once. The test at first set PyTorch's own variable against it. Agents now read the address in every round, and `test_a_host_that_is_cut_off_stays_out_of_torchruns_rendezvous` has one miss the first, with the default store.

## ElasticJob

`weft_step` cannot serve, since DDP starts its all-reduces itself. `ElasticJob` makes the same step out of `weft_group_shrink`: gradients, barrier, apply.

- **A new wrapper for new ranks.** `_update_process_group` keeps the rearranged buckets for one more step, where a newcomer has the first arrangement. A failure in the middle of the rearranging splits the old ranks likewise.
- **A grace of 1 s,** and not the default: if a leaf dies, only one of its hosts is blamed, and the others would be given the whole 30 minutes. A host that is wrongly left out is admitted again.
- **Rounds in the lobby.** A ticket of a process that has died costs the job a vote, and [at first cost 30 s](bugs/a-dead-newcomer-stalls-its-group.md). Rank 0 therefore takes only offers made since its last look.

`bench/torch_recovery.py` times all this; the figures are in `docs/performance.md` as of `0182ec2c`, with the others.
