# From a process group to a drop-in backend

> **Collectives and clients.** Be a backend and not a group. Receiving from any rank, and exchanging with 16,384.

Our own comparison with Gloo passed, but PyTorch's suite for backends passed 82 of the 90 that Gloo
passes on the CPU. `torch.compile` of DistributedDataParallel, `async_save` and
`"cpu:weft,cuda:nccl"` failed, and the profiler showed no collectives.

## Most of it had one cause

We gave PyTorch a whole `ProcessGroup` written in Python. PyTorch's own groups hold a `Backend` for each
kind of device, and all those features look for it.

| option | result |
|---|---|
| imitate each private attribute that is looked for | tried before, and broke `init_process_group` ([python-binding](python-binding.md)) |
| a backend in C++ | not built: it ties the wheel to one version of PyTorch |
| a `Backend` in Python, which PyTorch 2.16 allows | 89 of 90, once the missing operations were written |
| the same, inside a group that differs from PyTorch's only in its name | **90 of 90** |

The last test wants the group's name in DistributedDataParallel's log, and PyTorch calls every backend
but its own "custom". The whole-group form stays, for older versions and for torchft. Both share one
class of collectives.

The suite forks its ranks here, where PyTorch's CI starts a new interpreter for each. It takes about 35 s
for each backend. It also checks the profiler's events, once it is told that a backend has them.

"A timeout's wording" hid a second difference. A daemon gives up on a rank at nine tenths of the
timeout, so that the error which names the rank comes first, and the suite requires that none come
early. The backend therefore asks for a ninth more.

## Receiving from any rank

A Weft send ends only when a receive that names the sender has taken it.

| option | why not, or why |
|---|---|
| a standing receive for each peer | 16,383 of them, in a client that has 1,024 requests |
| announce each send in PyTorch's store | every send pays a trip to one server, for a feature that few jobs use |
| send an envelope before each message | needs the standing receives again |
| **ask the daemon** | it already keeps the opening packet of each send that has come early |

Only the last was built: `weft_find_sender`, which is MPI's `MPI_Iprobe`. Senders are named in rotation,
since the lowest rank would otherwise starve the rest. Tags used to have a group for each pair of ranks,
agreed through the store. A receiver cannot ask about groups that it has not heard of, so a tag is now
one group of all ranks, whose id each rank derives alone.

## Gather, scatter and uneven all-to-all beyond 500 ranks

They started a message for every peer at once. Schedules in the daemon would be faster, since a host's
ranks could share streams, but an uneven all-to-all would have to carry 16,384 sizes through the client
protocol and into the check that ranks agree. These collectives are not the main job, so they now keep
256 messages in flight, in an order that cannot deadlock. Empty messages are still sent. Skipping them
would let ranks that disagree about a size take the next exchange's message for this one's.

One real rank and 16,383 stand-ins on 32 hosts give right answers
(`WEFT_TEST_RANKS=16384 ./dev python -k thousands`, which needs about 15 GB). An all-to-all among
16,384 real ranks is 268 million messages and has not been run. The window's order is tested among five
real ranks, with a window of two.

The rendezvous had the same fault of scale: every rank read every rank's entry, 430 KB each. It now
reads a compressed list of hosts and one key of its own.

## Wrong guesses

- That a version which lets Python supply a backend does so completely. We first tested for the feature
  and not the version. But in 2.14 and 2.15 a receive forgets its sender, `batch_isend_irecv` recurses without
  end, and, with those two worked round, 4 of the 90 tests still fail, since work never says that it is
  completed. A script that polls would hang, so those versions get the whole group.
- Hugging Face's Trainer trained without any all-reduce in our first test. It does the same over Gloo if
  `evaluate()` is called before `train()`. The test now counts all-reduces in the profiler.
- A run of the example died at exit, and it was the reference run over Gloo. `torch.distributed.nn`
  captures the default group in its default arguments if it is imported after the group is made, so
  Gloo's threads were never joined. The example now imports it first.
