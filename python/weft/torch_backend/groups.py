"""Makes the backend of a process group."""

import os
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend

from . import DEVICES, extension
from .exits import close_groups_at_exit
from .rendezvous import ask_for_patience, meet


def create(options: Any) -> Backend | dist.ProcessGroup:
    """For PyTorch, which from 2.16 on shows the group that the backend is for."""
    store, rank, size = options.store, options.group_rank, options.group_size
    backend = form_backend(store, rank, size, options.timeout)
    theirs = getattr(options, "process_group", None)
    # A group that has another backend too must stay.
    if theirs is None or theirs.name() != "custom" or theirs._device_types:
        return backend
    # PyTorch adds its checks only to a backend, and not to a group that is given in its place.
    if dist.get_debug_level() == dist.DebugLevel.DETAIL and dist.is_gloo_available():
        wrap = dist.distributed_c10d._create_process_group_wrapper
        backend = wrap(backend, options.group_id, store, rank, size, options.timeout)
    ours = group_around(backend, theirs.get_group_store())
    ours.bound_device_id = theirs.bound_device_id
    return ours


def form_backend(store: dist.Store, rank: int, size: int, timeout: timedelta) -> Backend:
    native = extension.load(before_compiling=lambda: ask_for_patience(store))
    close_groups_at_exit(os.getpid())
    socket = os.path.abspath(os.environ.get("WEFT_SOCKET") or "/run/weft/socket")
    client = native.connect(os.fsencode(socket), timeout)
    group_id, hosts = meet(client, store, rank, size, timeout.total_seconds())
    return client.join(group_id, rank, hosts)


def group_around(backend: Backend, store: dist.Store) -> dist.ProcessGroup:
    group = extension.load().named_group(store, backend.rank(), backend.size())
    group._set_default_backend(group.BackendType.CUSTOM)
    for device in DEVICES:
        group._register_backend(torch.device(device), group.BackendType.CUSTOM, backend)
    return group
