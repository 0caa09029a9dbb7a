"""The torch.distributed backend "weft".

PyTorch imports this module while it is itself being imported, so this one must not import it.

    csrc/            the backend, in C++: start at backend.h
    extension.py     compiles that against the installed PyTorch, and loads it
    groups.py        makes a backend for a process group; rendezvous.py lets its ranks meet
    losses.py        finds a rank that is gone while they wait for it
    callers.py       what the backend asks about the Python that has called it
    exits.py         what the end of the script does with unfinished work
    torchrun.py      keeps a host that is cut off out of torchrun's rendezvous
    elastic.py       a DDP job that loses hosts and takes them back; lobby.py is where those wait
    successors.py    tells one that waits there whether the job still exists
    closers.py       tells one that closes early when the others wait for it
    wrappers.py      takes a model from one DDP wrapper to the next
"""

import math
from typing import TYPE_CHECKING, Any, Sequence

if TYPE_CHECKING:
    import torch

DEVICES = ["cpu", "cuda"]


def register() -> None:
    """Called by PyTorch through an entry point."""
    import torch.distributed as dist

    if dist.is_available() and not hasattr(dist.Backend, "WEFT"):
        dist.Backend.register_backend("weft", _create, extended_api=True, devices=DEVICES)


def empty(
    shape: int | Sequence[int],
    dtype: "torch.dtype | None" = None,
    group: "torch.distributed.ProcessGroup | None" = None,
) -> "torch.Tensor":
    """As torch.empty, but in memory that the daemon shares, so the group's calls need not copy it."""
    import torch

    shape = [shape] if isinstance(shape, int) else shape
    cpu = torch.device("cpu")
    backend = (group or torch.distributed.distributed_c10d._get_default_group())._get_backend(cpu)
    dtype = dtype or torch.get_default_dtype()
    return backend.allocate_tensor(math.prod(shape), dtype=dtype, device=cpu).view(shape)


def _create(options: Any, _backend_options: Any) -> Any:
    from .groups import create

    return create(options)
