# The PyTorch backend in C++

> **Collectives and clients.** Replace the Python backend: when to compile, hooks, signals, and what it gained.

**The problem.** PyTorch's calls took 2.6 times Gloo's time. An 8-byte all-reduce took 811 us through the Python backend and 98 through the C API, all of the difference under the GIL.
The backend faked what the library lacked, had its own limits on admission, and patched `Work` and DistributedDataParallel. W38, W39, F25 and F27 came from there.

**The design.** The library got every call, strided buffers and an ordered queue, so the backend only translates. A thread that waits is itself in `weft_wait`: no hand-off.
`weft_notify` is used only for a future, for the profiler, and for a `Work` that is dropped unfinished. Its function only posts to a pool of threads, since even dropping a tensor may need the GIL.
The GIL is still taken by the caller in three places: `getFuture`, `shutdown`, and every 50 ms of a wait on the main thread, for signals.

| decision | options | why |
|---|---|---|
| when to compile | in the wheel; at install; at first use | PyTorch's C++ ABI changes with each release, and pip's isolated build sees no PyTorch. First use costs 46 s on one core, as one translation unit; parsing alone takes 14 s, nearly all in PyTorch's headers. `python -m weft.torch_backend` serves images without a compiler |
| strided tensors | a contiguous copy in the backend; axes in `weft_buffer` | only the queue knows when an input may be read. A copy at the call is W38 again |
| several types in one coalesced reduction | a call each; a call each into scratch, and a last one that copies out | with the first, a failure of the second call leaves the first input overwritten |
| shapes (W39) | only under `DETAIL`; always | always was tried, and refused `[6]` against `[2, 3]`, which 0.3 and Gloo sum rightly. `DETAIL` was skipped because we give PyTorch a whole group, for the sake of its name; we now add its wrapper ourselves |
| connections | one a group, up to 8; one a process; one for each timeout | one for each timeout was tried, to pool memory. But a client gives a frozen daemon up for all its groups, and `set_timeout` or one call's timeout can be short: a pause of 1 s ended a group that had 30 minutes. So one a group, as in 0.3 |
| `irecv` | started when a send is seen, by polling; started at once, with its timeout held | at once was tried: one that was never matched delayed leaving by 10 s and then aborted the group. So it starts when a send is seen, the script asks, or a later call may share its memory. One that was asked for still aborts (F40); a way to withdraw a receive would mend that, and end the polling |

**Hooks.** The rule of [w4](bugs/w4-the-order-of-callbacks.md) stays. Three ways round it were thought through, and fail: a second group for callbacks' collectives (a callback on a finished future runs inline, and nothing tells the backend),
completing futures only at fixed points (a hook may wait for its future, and nothing tells of that either), and learning that a hook starts nothing (PowerSGD starts to at a later step).
So all buckets are in flight only when the Python stack shows nothing but `backward()` and PyTorch's `default_hooks`.

**Signals.** While a call waits for its turn it is between the flight recorder's two hooks, and `destroy_process_group` in a handler would wait for it for ever. Only the default Ctrl-C is served there.

**Daemon threads.** Python ends one that wants the GIL during finalization by unwinding it, and pybind's destructors turn that into SIGABRT. So once the exit has begun, a wait on such a thread pauses for 2 s, and for ever if Python is finalizing by then.
Pausing for ever at once would hang an exit handler that joins the thread. What remains is a thread that is elsewhere in PyTorch at that moment.

**The profiler.** A future could complete, and the script stop the profiler, before another thread had ended the call's event. One rank crashed at exit in Kineto's destructors on a starved machine, most likely of this. The event now ends first.

**Columns.** A receive from any rank blocked every call whose first and last bytes enclosed some of its own, so an exchange of two columns deadlocked. The rows themselves are now compared.

**A wrong guess.** The test of `torch.compile` failed on the new backend, and on Gloo too. The graphs that it had counted were of the Python backend's own code.

**For whoever adds shrinking or CUDA.** `Backend` holds one `Group`, and `split` shows how to make another from it. `Group::promise` gives a task for a call of several steps. Tensors become buffers only in `tensors.cc`.

## Figures

An asynchronous all-reduce of 128 MiB now returns in 0.2 to 0.3 ms, from 39. One of 8 bytes returns in about 60 us, of which 17 are PyTorch's flight recorder, and is then waited for for 170 (a busy machine).

`torch_vs_gloo.py --quick`, Weft over Gloo, three runs on a quiet 32-core EPYC, in five parts side by side on six cores each:

| | 0.3 | `e2c6496b`: this backend, the new calls and the queue |
|---|---|---|
| geometric mean of the collectives, 2x1; 2x2 | 2.6 over all | 0.92 to 0.98; 0.82 to 0.87 |
| the worst row | 15 | 5.2 to 5.5 (send and receive of 128 MiB, 2x2); all others over 2 are of 4 MiB |
| a step of DDP; FSDP2; experts | 0.96 to 1.5 | 1.01 to 1.19; 0.75 to 0.91; 1.22 to 1.46 |
| DDP's memory | 2.2 | 1.95 to 1.99 |

At `f54ed3ff`, with bursts, jumbo packets and copies beside the transfer, there is only one run, on a machine with a load of 50 to 95. Its geometric mean is 0.75, and its worst row 3.1 (a ring of 64 KiB messages; four rows of 96 exceed 2).
DDP's step is 1.24 and 1.34, FSDP2's 0.63 and 0.82, and the experts' 0.85 and 1.21. DDP's memory is 1.15 and 1.18. [The quiet figures](../docs/performance.md#pytorch) are from `7551530b`, before an `irecv` went back to polling. DDP's step has not been profiled.
Rows over 1.2 there are all-to-alls, broadcasts and messages of 4 MiB, and small messages.
