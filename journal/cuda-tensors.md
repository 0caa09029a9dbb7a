# CUDA tensors in the PyTorch backend

> **Collectives and clients.** The library slices, the backend stages in pinned memory, and a lazy device stands in for a GPU.

**The problem.** The backend refused GPU tensors. No GPU could be had, and the backend is compiled on the user's machine, which may lack CUDA's headers.

| decision | options | why |
|---|---|---|
| who slices | the backend, by a call for each slice; the library, through an accessor | Several calls change the plans, and a failure would leave half an input overwritten. The library already slices, restores and resumes, so `Buffers` only calls two functions in place of `memcpy` |
| what is pinned | the shared memory; a bounce buffer | The arena punches holes and is withdrawn from frozen daemons, and a device goes on writing to the pages that it pinned. A bounce buffer of 2 MiB from PyTorch's pinned allocator costs one `memcpy`, as ordinary memory does |
| the device's API | CUDA's runtime; c10's generic streams and events | The second needs no header or library of CUDA's, and lets a `PrivateUse1` device stand in under the very code that ships |
| `wait()` | orders the stream; blocks the thread | A stream cannot be told of a failure. Every copy is waited for, so an ended call needs no event and no `record_stream` |

An accessor may wait for a kernel, so none of its copies counts as quick, which would make it under the client's lock and in the starting call.
It still blocks the progress thread meanwhile, and with it the copies of other calls that nobody waits for.

**The stand-in** (`tests/python/stand_in_device.cpp`) has memory that the processor cannot touch, and streams that run only when waited for. The two waits of `devices.cc` are planted as missing by having
the stand-in ignore them, which spares two builds of the backend. It cannot test speed, the driver, or DDP, since it cannot compute. `test_tensors_on_a_real_gpu` has never run.
