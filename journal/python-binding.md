# Python through ctypes, and a torch backend with nothing compiled

> **Collectives and clients.** Fitting PyTorch and NCCL onto the C API.

The backend must not be tied to one version of PyTorch. A C++ backend links against libtorch, whose
interface changes with each release, so it was never a candidate. A subclass of
`torch.distributed.ProcessGroup` in Python is; and with the C API already small and stable, ctypes
needs no glue, releases the GIL by itself, and makes one wheel for every Python. nanobind would save
microseconds on calls that take a round trip of the fabric. It was not built.

The tests pass on PyTorch 2.16. On 2.6 the example trains and names a dead rank, and the collectives
run and agree with Gloo wherever that Gloo has them; its `fully_shard` fails on the CPU by itself.

What reading PyTorch's sources, and trying, showed:

- **Errors in futures.** `Future.set_exception` only marks the value for Python, and
  DistributedDataParallel reads futures from C++. An error raised in a `then` callback is a real
  one, so every future is made that way, and "rank 3 is gone" comes out of `backward()`.
- **Restarts.** torchrun's store can outlive its workers, and each machine counts restarts for
  itself, so neither a fixed key nor one with the count in it is safe. A rank believes only a list of
  hosts that quotes a number it has just drawn.
- **`Tensor.numpy()`** makes a storage unresizable for good, and `fully_shard` frees parameters by
  resizing. The backend builds its own views, and checks that the storage is still there.
- **Hooks wait inside callbacks.** PowerSGD's does, on the very thread that ends work. So that thread
  drives such work itself.
- **A wrong turn:** `monitored_barrier` asks for a private list of devices. Supplying it made
  `init_process_group` attach a recorder that needs a C++ backend, and fail. The cure was to be a
  backend, and not a group: see [a-drop-in-backend](a-drop-in-backend.md).
