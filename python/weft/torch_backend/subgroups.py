"""The other process groups of an ElasticJob.

A rank that votes makes no more of its attempt's calls, so nobody may go on waiting for it in any
group. Nor may a call that it has skipped meet its next. So it aborts them all, and those that have
lost no rank are formed again before the next attempt.
"""

import collections
from typing import Any, Iterator, NamedTuple

import torch
import torch.distributed as dist

from . import extension


class _Label(NamedTuple):
    """The same on all ranks of a group. PyTorch's name is not, since newcomers count from zero."""

    parent: int  # Stands for the ranks that the default group had when this one was made.
    ranks: tuple[int, ...]
    number: int  # Among those that are alike in both.


class Subgroups:
    def __init__(self) -> None:
        self.need_forming = False
        self._parent = 0
        self._labels: dict[dist.ProcessGroup, _Label | None] = {}  # None once a rank of it is lost.

    def abort(self) -> None:
        for _, backend in _all_groups():
            backend.abort()
            self.need_forming = True

    def leave(self) -> None:
        """Those who are still finishing a call are not disturbed."""
        for _, backend in _all_groups():
            backend.shutdown()

    def note_new_parent(self, name: int) -> None:
        counts = collections.Counter[tuple[int, ...]]()
        labels = {}
        for group, _ in _all_groups():
            ranks = tuple(dist.get_process_group_ranks(group))
            counts[ranks] += group not in self._labels
            labels[group] = self._labels.get(group, _Label(self._parent, ranks, counts[ranks]))
        self._labels, self._parent = labels, name

    def form_again(self) -> None:
        """For all ranks of the job, after note_new_parent()."""
        groups = {label: group for group, label in self._labels.items() if label is not None}
        own = {label: (group.rank(), dist._get_reconfigure_handle(group)) for label, group in groups.items()}
        dist.all_gather_object(everybodys := [own] * dist.get_world_size(), own)
        for label, group in sorted(groups.items()):
            handles = [handle for _, handle in sorted(each[label] for each in everybodys if label in each)]
            if len(handles) == group.size():
                dist._reconfigure(hash((self._parent, label)), handles, group).wait()
            else:
                self._labels[group] = None
        self.need_forming = False


def _all_groups() -> Iterator[tuple[dist.ProcessGroup, Any]]:
    cpu = torch.device("cpu")
    for group in list(dist.distributed_c10d._world.pg_map):
        if group is not dist.group.WORLD and cpu in group._device_types:
            if isinstance(backend := group._get_backend(cpu), extension.load().Backend):
                yield group, backend
