"""The other process groups of an ElasticJob.

A rank that votes makes no more of its attempt's calls, so nobody may go on waiting for it in any
group. Nor may a call that it has skipped meet its next. So each rank aborts the groups in which its
attempt has a call under way, and those that have lost no rank are formed again before the next.

The rest are left alone. A thread that writes a checkpoint may be between two calls, would miss the
abort, and would then meet its peers' next checkpoint.
"""

import collections
import contextlib
import threading
import weakref
from typing import Any, Iterable, Iterator, NamedTuple, Sequence

import torch.distributed as dist

from .. import Error
from . import extension
from .closers import Wait
from .rank_tables import CPU, renumber, subgroups

_SECONDS_BETWEEN_LOOKS = 0.2


class _Label(NamedTuple):
    """The same on all ranks of a group. PyTorch's name is not, since newcomers count from zero."""

    parent: int  # Stands for the ranks that the default group had when this one was made.
    ranks: tuple[int, ...]
    number: int  # Among those that are alike in both.


class Subgroups:
    def __init__(self, world: Any) -> None:
        self.need_forming = False
        self._world = world
        self._parent = 0
        self._labels: dict[dist.ProcessGroup, _Label | None] = {}  # None once a rank of it is lost.
        self._in_use: set[dist.ProcessGroup] = set()  # By this step. All ranks form these again after a vote.
        self._of_last_step: weakref.WeakSet[dist.ProcessGroup] = weakref.WeakSet()
        self._lock = threading.Lock()
        self._is_watching = False
        self._has_left = threading.Event()
        self._watcher = threading.Thread(target=self._watch, name="weft subgroups", daemon=True)
        self._watcher.start()

    @contextlib.contextmanager
    def in_step(self) -> Iterator[None]:
        """Notes the block's calls, and ends them if the default group fails: a voter may not have come so far."""
        extension.load().begin_noting_calls()
        self._is_watching = True
        try:
            yield
        finally:
            with self._lock:
                self._is_watching = False
            self._in_use.update(_called_groups())

    def _watch(self) -> None:
        while not self._has_left.wait(_SECONDS_BETWEEN_LOOKS):
            with self._lock:
                if self._is_watching and (called := _called_groups()):
                    try:
                        self._world.raise_if_failed()
                    except Error:
                        self._in_use.update(called)  # A wait is noted only while it lasts.
                        _abort_unless_idle(called.values())

    def raise_if_failed(self) -> None:
        """For the groups on which the block has called. To call on one that has lost a rank is the script's mistake."""
        for group, backend in _called_groups().items():
            if group not in self._labels or self._labels[group] is not None:
                backend.raise_if_failed()

    def list_waits(self) -> list[Wait]:
        """In the default group, in those on which the block has called, and in new ones, which a closer cannot have shut."""
        waits = []
        world: Any = dist.group.WORLD
        new = {group: backend for group, backend in subgroups() if group not in self._of_last_step}
        for group, backend in ({world: self._world} | new | _called_groups()).items():
            names = {rank: name for name, rank in dist.distributed_c10d._world.pg_group_ranks.get(group, {}).items()}
            for serial, is_message, peer in backend.list_awaited_calls():
                is_named = is_message and peer in names
                ranks = [names[peer]] if is_named else list(names.values())
                waits.append(Wait((group, serial), ranks, needs_all=is_named or not is_message))
        return waits

    def end_step(self) -> None:
        self._of_last_step = weakref.WeakSet(group for group, _ in subgroups())
        if not self.need_forming:
            self._in_use.clear()

    def abort(self) -> None:
        groups = dict(subgroups())
        self.need_forming |= bool(groups)
        _abort_unless_idle(backend for group, backend in groups.items() if group in self._in_use)

    def note_survivors(self, former_hosts: Sequence[int], hosts: Sequence[int]) -> None:
        """PyTorch looks up a call's `src` or `dst` by the present ranks. Survivors keep their order, before any newcomers."""
        self.note_new_parent()
        new_ranks: dict[int, int] = {}
        for former, host in enumerate(former_hosts):
            if len(new_ranks) < len(hosts) and hosts[len(new_ranks)] == host:
                new_ranks[former] = len(new_ranks)
        for group, backend in subgroups():
            if self._labels.get(group) is None or not renumber(group, new_ranks):
                self._labels[group] = None
                backend.abort()

    def leave(self) -> None:
        """Those who are still finishing a call are not disturbed."""
        self._has_left.set()
        self._watcher.join()
        for _, backend in subgroups():
            backend.shutdown()

    def note_new_parent(self, name: int | None = None) -> None:
        """Whenever the ranks have changed. Until they have agreed on a name, it follows from the last."""
        counts = collections.Counter[tuple[int, ...]]()
        labels = {}
        for group, _ in subgroups():
            ranks = tuple(dist.get_process_group_ranks(group))
            counts[ranks] += group not in self._labels
            labels[group] = self._labels.get(group, _Label(self._parent, ranks, counts[ranks]))
        self._labels, self._parent = labels, hash((self._parent,)) if name is None else name

    def form_again(self) -> None:
        """For all ranks of the job, after note_new_parent()."""
        groups = {label: group for group, label in self._labels.items() if label is not None}
        own = {label: (group.rank(), dist._get_reconfigure_handle(group), group in self._in_use)
               for label, group in groups.items()}
        dist.all_gather_object(everybodys := [own] * dist.get_world_size(), own)
        barriers = []
        for label, group in sorted(groups.items()):
            _, handles, uses = zip(*sorted(each[label] for each in everybodys if label in each))
            if len(handles) != group.size():
                self._labels[group] = None
                group._get_backend(CPU).abort()
            elif any(uses):
                self._in_use.add(group)
                barriers.append(dist._reconfigure(hash((self._parent, label)), list(handles), group))
        dist.barrier()  # Only the default group can tell a rank that has died from one that is late.
        for barrier in barriers:
            barrier.wait()
        self.need_forming = False


def _abort_unless_idle(backends: Iterable[Any]) -> None:
    """No call ends unless its peers have made it too, so those of a group that is idle on all ranks still pair up."""
    for backend in backends:
        if not backend.is_idle():
            backend.abort()


def _called_groups() -> dict[dist.ProcessGroup, Any]:
    return {group: backend for group, backend in subgroups() if backend.has_noted_call()}
