# What the code assumed of GPUs and adapters that it has never met

> **Collectives and clients.** Suspected mismatches with PyTorch, CUDA, NCCL, mlx5 and Linux: which are real, and what was done about each.

**The problem.** The backend's GPU path, the NCCL plugin and the ConnectX adapter are tested on stand-ins that we wrote. A reading of the real things' sources gave a list of places where the two differ.
Each was checked against PyTorch 2.11 and 2.16, NCCL 2.32.7, DPDK 22.11 and Linux's `udp_offload.c`. What CUDA does is from our knowledge of its interface. **None was run on hardware:** no GPU or adapter could be had.

## PyTorch and CUDA

| suspicion | finding | done |
|---|---|---|
| Allocation is offered on every device, and throws on a GPU | Real. DDP and FSDP2 both ask by the device's index, which for the CPU is -1 | Offered for that alone |
| Each slice takes one of PyTorch's shared streams | Real. `getNewStream` draws from the same pool, so PyTorch cannot give us one of our own | One for each device, from `libcuda`, which is loaded at run time |
| Nothing knows of CUDA graphs | Real. A captured call would wait for an event that never happens, and by default a wait on any thread ruins another's capture | A captured call is refused, and the group goes on. Copies run in the relaxed mode of capture |
| `getFutureResult` is missing | It had been added. But a message's never completed unless the script also waited | It completes |
| `wait()` blocks the thread | Real, as with Gloo | Kept. To order only the stream, an error would have to come later than `wait()` |
| PyTorch 2.11 is refused | Only by our check of the version | Allowed. It has no call that tells of a capture, which is why the driver is asked. Of 27 tests that were run on it, 20 pass. The others need `Work.exception()`, `split_group` or Gloo's all-to-all, which it lacks |

Copies start and are polled (`weft_start_polled`), so no thread waits for a late input. Nor does the stream: all groups share it, and one late input would hold up the copies of all.
They still pass through PyTorch's pinned memory, four pieces of 2 MiB at a time. `weft_set_pinning` would save that copy, and is not used yet: only a GPU can show what registering costs, and whether unregistering waits for other kernels.
The stand-in device now has a small pool of streams, and is the driver too.

## NCCL

| suspicion | finding | done |
|---|---|---|
| Every adapter has GUID 0, from which NCCL derives rails | Half real. A rail is the GUID's place in one process's list, so it is 0 whatever we give. But the search for rings takes equal GUIDs for one chip, whose bandwidth they share. That matters with several daemons on a machine, or in one domain of NVLink | The GUID is the host's number, plus one |
| We offer version 10, and 12 is the newest | NCCL still loads versions 6 to 12 | Nothing |
| Host memory only; two allocations and two copies for each CollNet piece | The allocations reuse freed buffers. The copies are real, and are there because NCCL frees its buffers before it closes what has failed | Nothing, until there is a GPU to try device pointers on |

## mlx5 and GRO

| suspicion | finding | done |
|---|---|---|
| A dark port is sought only when sending backs up | Whether a ConnectX discards or keeps such frames is not in its driver. Without the link's interrupt, each question takes system calls | The carrier is looked at in every turn, and the driver keeps it up to date by that interrupt |
| Lanes spread over all memory nodes | Real | The daemon keeps to its adapters' nodes. The gain is not measured, since the test machine has one |
| Frames arrive at offset 128, and at 146 in the stand-in | Real: the driver adds DPDK's headroom to each buffer's address | Nothing. With the stand-in at 128, two hosts of one core sum 256 MiB in 91 to 97 ms, and at 146 in 96 to 107 (three runs each, in turn) |
| A zero checksum turns GRO off | Real | Documented. An adapter would sum over the segment list and not the final address, and a sum in software would cost every DPDK host a pass over its bytes, for the sake of a fabric that is half converted |
| GRO merges packets of different paths under one time | Real: they arrive with equal addresses, ports and flow label, and up to 64 KiB are merged | Listed as a limit. A flow label for each path, or the adapter's own stamps, would mend it, and neither can be judged on veth |

## The flight recorder's cost

It asks for a future of every call's result, and completing that woke the library's notifier and then a thread of the backend's. Now the recorder's future is left to the script's own wait, and only calls that are still open after 20 ms get the threads.
The recorder is known by its asking `hasFutureResult` first, so a script's own `get_future_result()` is as prompt as before.

Processor time of a rank for each all-reduce of 8 bytes, in microseconds, by `bench/torch_calls.py` on six cores of a quiet VM. Old and new ran in turn:

| | before, four runs | after, three runs |
|---|---|---|
| blocking | 127 to 141 | 126, 134, 208 |
| asynchronous, then `wait()` | 211 to 240 | 135, 141, 217 |
| by its future, as in DDP | 267 to 303 | 251, 253, 435 |
| 16 in flight | 118 to 138 | 78, 81, 117 |

In the worst of the new runs the VM waited 10 s for its host's processors. The new figures include the record of [spoilt outputs](spoilt-outputs.md#in-pytorch).

## What is left of the gap to Gloo

- **DDP's step** takes 1.02 to 1.06 of Gloo's time, with 135 million parameters on two hosts and six cores. We guessed at the copies of its buckets, and thought of putting them in shared memory by default. With `DDP_DISABLE_COMM_MEM=0` it takes 0.98 to 1.04 (three runs each, in turn), so that was not built.
- **A ring of small messages** takes 1.6 to 2.1 of Gloo's time, the worst of all rows. By reading, an `irecv` waits in the backend's inbox until the daemon has heard of its send, which costs a further round trip. It cannot start sooner while a receive that nobody needs fails its group when the peer leaves. The library would have to offer one that does not.
