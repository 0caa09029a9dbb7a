"""The forms in which PyTorch takes collectives that are written in Python."""

from datetime import timedelta

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend

from .collectives import Collectives


def create(options) -> Backend | dist.ProcessGroup:
    arguments = options.store, options.group_rank, options.group_size, options.timeout
    # Versions 2.14 and 2.15 take a backend from Python too, but its work never seems completed.
    if torch.__version__ < "2.16":
        return WeftProcessGroup(*arguments)
    backend = WeftBackend(*arguments)
    # A group that has a backend for accelerators too is named after that one.
    is_alone = options.process_group.name() == "custom"
    return _NamedGroup(options.store, backend) if is_alone else backend


class WeftBackend(Collectives, Backend):
    """Serves the CPU tensors of a process group that is PyTorch's own, as Gloo does."""

    def __init__(self, store: dist.Store, rank: int, size: int, timeout: timedelta) -> None:
        Backend.__init__(self, rank, size)
        Collectives.__init__(self, store, rank, size, timeout)

    def monitored_barrier(self, opts, wait_all_ranks: bool = False) -> None:
        self._monitored_barrier(getattr(opts, "timeout", opts), wait_all_ranks)


class _NamedGroup(dist.ProcessGroup):
    """PyTorch's own group in all but its name, which in logs and errors would be "custom"."""

    def __init__(self, store: dist.Store, backend: WeftBackend) -> None:
        super().__init__(store, backend.rank(), backend.size())
        self._set_default_backend(self.BackendType.CUSTOM)
        self._register_backend(torch.device("cpu"), self.BackendType.CUSTOM, backend)

    def getBackendName(self) -> str:
        return "weft"


class WeftProcessGroup(Collectives, dist.ProcessGroup):  # type: ignore[misc]
    """Takes the place of a whole process group, for torchft and for older versions of PyTorch.

    Whatever in PyTorch looks for the backends inside a group finds none in this one.
    """

    def __init__(self, store: dist.Store, rank: int, size: int, timeout: timedelta) -> None:
        dist.ProcessGroup.__init__(self, rank, size)
        Collectives.__init__(self, store, rank, size, timeout)
        self._name = ""
        self._description = ""

    # PyTorch keeps these in a group's backends.
    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupDesc(self) -> str:
        return self._description

    def setGroupDesc(self, description: str) -> None:
        self._description = description

    group_name = property(getGroupName)
    group_desc = property(getGroupDesc)
    _set_group_name = setGroupName
    _set_group_desc = setGroupDesc  # type: ignore[assignment]

    def _get_backend(self, device: torch.device) -> "WeftProcessGroup":  # type: ignore[override]
        return self
