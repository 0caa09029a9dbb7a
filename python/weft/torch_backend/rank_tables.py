"""PyTorch's tables from ranks of the default group to those of others, by which it finds a call's `src` or `dst`.

It fills them only when a group is made, so they must follow each change of ranks.
"""

import collections
import contextlib
import functools
import weakref
from typing import Any, Iterator, Mapping, Sequence

import torch
import torch.distributed as dist

from . import extension

CPU = torch.device("cpu")

# A handle. Until the default group is first reconfigured none is known, but each shows its first rank and its host.
_Identity = str | tuple[int, int]
_ANY_HOST = -1  # For the members of another backend's group.


class _Members:
    """Of a subgroup, each by the rank that it first had there."""

    def __init__(self, table: Mapping[int, int]) -> None:
        self.order = sorted(table.values())
        self.names = {first: name for name, first in table.items()}  # Their ranks in the default group.
        self.away: dict[_Identity, int] = {}  # They may return to that.

    def table(self) -> dict[int, int]:
        """One that has come from another group has no name, or is like another. PyTorch then refuses it as `src`."""
        counts = collections.Counter(self.order)
        return {self.names[first]: rank for rank, first in enumerate(self.order) if first in self.names and counts[first] == 1}


_members: weakref.WeakKeyDictionary[dist.ProcessGroup, _Members] = weakref.WeakKeyDictionary()
_last_handles: weakref.WeakKeyDictionary[dist.ProcessGroup, Sequence[str]] = weakref.WeakKeyDictionary()


def _own_groups() -> Iterator[tuple[dist.ProcessGroup, Any]]:
    for group in list(dist.distributed_c10d._world.pg_map):
        if CPU in group._device_types and isinstance(backend := group._get_backend(CPU), extension.load().Backend):
            yield group, backend


def subgroups() -> Iterator[tuple[dist.ProcessGroup, Any]]:
    """All of Weft's groups but the default one, with their backends."""
    return (each for each in _own_groups() if each[0] is not dist.group.WORLD)


@contextlib.contextmanager
def _changing(group: dist.ProcessGroup) -> Iterator[_Members]:
    tables = dist.distributed_c10d._world.pg_group_ranks
    yield (members := _members.setdefault(group, _Members(tables[group])))
    tables[group] = members.table()


def renumber(group: dist.ProcessGroup, new_ranks: Mapping[int, int]) -> bool:
    """For new ranks of the default group, by their former ones. Returns whether this group has all of its own."""
    with _changing(group) as members:
        members.names = {first: new_ranks[name] for first, name in members.names.items() if name in new_ranks}
    return len(members.table()) == group.size()


@functools.cache
def follow_shrinking() -> None:
    """PyTorch takes the ranks that a subgroup excludes for those of the default group as it fills the new table."""
    if (finalize := getattr(dist.distributed_c10d, "_finalize_shrunk_group", None)) is None:
        return

    def finalize_and_name(info: Any, excluded: set[int], backend: Any, *arguments: Any, **options: Any) -> Any:
        if info["is_default_group"] or not isinstance(backend, extension.load().Backend):
            return finalize(info, excluded, backend, *arguments, **options)
        tables, whole = dist.distributed_c10d._world.pg_group_ranks, info["process_group"]
        new_ranks = {former: rank for rank, former in enumerate(sorted(set(range(whole.size())) - excluded))}
        table = {name: new_ranks[former] for name, former in tables[whole].items() if former in new_ranks}
        shrunk = finalize(info, excluded, backend, *arguments, **options)
        tables[shrunk] = table
        return shrunk

    vars(dist.distributed_c10d)["_finalize_shrunk_group"] = finalize_and_name


def note_reordering(handle: str, handles: Sequence[str], first_ranks: Sequence[int]) -> None:
    """Once the group with the first handle has been reconfigured."""
    for changed, backend in [each for each in _own_groups() if each[1].get_reconfigure_handle() == handle]:
        if changed is dist.group.WORLD:
            _follow_default_group(_last_handles.get(changed, []), handles, list(zip(first_ranks, backend.hosts)))
            _last_handles[changed] = handles
        else:
            with _changing(changed) as members:
                members.order = list(first_ranks)


def _follow_default_group(former: Sequence[str], handles: Sequence[str], origins: Sequence[tuple[int, int]]) -> None:
    placed = [((first, each), rank) for rank, (first, host) in enumerate(origins) for each in (host, _ANY_HOST)]
    ranks: dict[_Identity, int] = dict(placed)
    # A newcomer may be like a member. To mistake them only makes PyTorch refuse that member's number.
    ranks.update((origin, rank) for origin, rank in placed if origin[0] == rank)
    ranks.update((handle, rank) for rank, handle in enumerate(handles))
    own_hosts = {group: backend.hosts for group, backend in subgroups()}
    world = dist.distributed_c10d._world
    for group in [each for each in world.pg_map if each is not dist.group.WORLD and each in world.pg_group_ranks]:
        with _changing(group) as members:
            hosts = dict(zip(members.order, own_hosts.get(group, ())))
            known = members.away | {former[name] if former else (name, hosts.get(first, _ANY_HOST)): first
                                    for first, name in members.names.items()}
            members.names = {first: ranks[each] for each, first in known.items() if each in ranks}
            members.away = {each: first for each, first in known.items() if each not in ranks}
