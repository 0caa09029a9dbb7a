"""Makes the backend of a process group."""

import contextlib
import functools
import os
from datetime import timedelta
from typing import Any, Sequence

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend

from .. import InvalidError
from . import DEVICES, extension
from .exits import close_groups_at_exit
from .losses import LossWatch
from .rank_tables import follow_shrinking
from .rendezvous import ask_for_patience, meet
from .torchrun import has_restarts, round_of_job, tell_agent_of, tell_agent_of_hosts

_UNREACHABLE_TIMEOUT = timedelta(seconds=30)

_is_reconfigurable = False  # The default group, and so the job. PyTorch does not tell new_group().
_world_without_store: Any = None  # The default group's backend, if its ranks share no store.

_absolute_path_of = functools.cache(os.path.abspath)  # The script may change its folder between two groups.


def create(options: Any) -> Backend | dist.ProcessGroup:
    """For PyTorch, which from 2.16 on shows the group that the backend is for."""
    store, rank, size = options.store, options.group_rank, options.group_size
    global _is_reconfigurable, _world_without_store
    reconfigures = getattr(options, "enable_reconfigure", False)
    if not dist.is_initialized():
        _is_reconfigurable, _world_without_store = reconfigures, None
    if reconfigures:
        backend = _connect(store, options.timeout, can_go_on=True).await_reconfiguring(rank, size)
    elif _world_without_store is not None:
        backend = _world_without_store.subset(options.global_ranks_in_group, options.timeout)
    else:
        backend = form_backend(store, rank, size, options.timeout, _is_reconfigurable or has_restarts(),
                               options.global_ranks_in_group, None if _is_reconfigurable else round_of_job(size))
    theirs = getattr(options, "process_group", None)
    # A group that has another backend too must stay.
    if theirs is None or theirs.name() != "custom" or theirs._device_types:
        if dist.get_debug_level() == dist.DebugLevel.DETAIL:
            _decline_pytorchs_checks()
        return backend
    ours = group_around(backend, theirs.get_group_store())
    ours.bound_device_id = theirs.bound_device_id
    return ours


def form_new_groups_without_store(world: Backend) -> None:
    global _world_without_store
    _world_without_store = world


@functools.cache
def _decline_pytorchs_checks() -> None:
    """The backend compares shapes itself. PyTorch's checks would run before a call has had its turn."""
    wrap = dist.distributed_c10d._create_process_group_wrapper

    def wrap_others(wrapped_pg: Backend, *arguments: Any, **options: Any) -> Backend:
        is_ours = isinstance(wrapped_pg, extension.load().Backend)
        return wrapped_pg if is_ours else wrap(wrapped_pg, *arguments, **options)

    vars(dist.distributed_c10d)["_create_process_group_wrapper"] = wrap_others


def form_backend(store: dist.Store, rank: int, size: int, timeout: timedelta, can_go_on: bool,
                 ranks_in_default_group: Sequence[int] = (), torchrun_round: int | None = None) -> Backend:
    """A job that `can_go_on` without a host does not wait out its timeout for one that is unreachable."""
    client = _connect(store, timeout, can_go_on)
    group_id, hosts = meet(client, store, rank, size, timeout.total_seconds(),
                           LossWatch(ranks_in_default_group).find_losses, torchrun_round)
    if not dist.is_initialized() or torchrun_round is not None:
        tell_agent_of_hosts(hosts)
    return client.join(group_id, rank, hosts)


def _connect(store: dist.Store, timeout: timedelta, can_go_on: bool) -> Any:
    unreachable = unreachable_timeout(can_go_on)
    native = extension.load(while_compiling=lambda: ask_for_patience(store))
    close_groups_at_exit(os.getpid())
    _end_events_before_profilers_stop()
    follow_shrinking()
    if torch.cuda.device_count() == 0:  # ShardedTensor gathers on any other device that a backend lists.
        dist.Backend.backend_capability["weft"] = ["cpu"]
    socket = _absolute_path_of(os.environ.get("WEFT_SOCKET") or "/run/weft/socket")
    client = native.connect(os.fsencode(socket), timeout, unreachable)
    tell_agent_of(socket)
    return client


@functools.cache
def _end_events_before_profilers_stop() -> None:
    """To stop one frees the events of unfinished calls, and PyTorch has no hook for that."""
    stop = torch.autograd.profiler._disable_profiler

    def end_and_stop() -> Any:
        extension.load().end_profiler_events()
        return stop()

    vars(torch.autograd.profiler)["_disable_profiler"] = end_and_stop


def unreachable_timeout(can_go_on: bool) -> timedelta:
    """Zero stands for none."""
    given = os.environ.get("WEFT_UNREACHABLE_TIMEOUT")
    if not given:
        return _UNREACHABLE_TIMEOUT if can_go_on else timedelta()
    with contextlib.suppress(ValueError, OverflowError):
        if float(given) >= 0:
            return timedelta(seconds=float(given))
    raise InvalidError(f"WEFT_UNREACHABLE_TIMEOUT must be a number of seconds, or 0 for none, not {given!r}")


def group_around(backend: Backend, store: dist.Store) -> dist.ProcessGroup:
    group = extension.load().named_group(store, backend.rank(), backend.size())
    group._set_default_backend(group.BackendType.CUSTOM)
    for device in DEVICES:
        group._register_backend(torch.device(device), group.BackendType.CUSTOM, backend)
    return group
