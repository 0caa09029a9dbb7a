"""PyTorch's tables from ranks of the default group to those of others, by which it finds a call's `src` or `dst`.

It fills them only when a group is made, so they must follow each change of ranks.
"""

from typing import Any, Iterator, Mapping, Sequence

import torch
import torch.distributed as dist

from . import extension

CPU = torch.device("cpu")


def _own_groups() -> Iterator[tuple[dist.ProcessGroup, Any]]:
    for group in list(dist.distributed_c10d._world.pg_map):
        if CPU in group._device_types and isinstance(backend := group._get_backend(CPU), extension.load().Backend):
            yield group, backend


def subgroups() -> Iterator[tuple[dist.ProcessGroup, Any]]:
    """All of Weft's groups but the default one, with their backends."""
    return (each for each in _own_groups() if each[0] is not dist.group.WORLD)


def renumber(group: dist.ProcessGroup, new_ranks: Mapping[int, int]) -> bool:
    """For new ranks of the default group, by their former ones. Returns whether this group has all of its own."""
    tables = dist.distributed_c10d._world.pg_group_ranks
    tables[group] = {new_ranks[former]: index for former, index in tables[group].items() if former in new_ranks}
    return len(tables[group]) == group.size()


def note_reordering(handle: str, former_ranks: Sequence[int]) -> None:
    """For the group with this handle. A rank that is new to a subgroup has no number by which others could name it."""
    tables = dist.distributed_c10d._world.pg_group_ranks
    new_ranks = {former: rank for rank, former in enumerate(former_ranks)}
    for changed in [group for group, backend in _own_groups() if backend.get_reconfigure_handle() == handle]:
        if changed is dist.group.WORLD:
            for group, _ in subgroups():
                renumber(group, new_ranks)
        else:
            names = {former: name for name, former in tables[changed].items()}
            tables[changed] = {names[former]: rank for former, rank in new_ranks.items() if former in names}
