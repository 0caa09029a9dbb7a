"""What the backend asks about the Python that has called it."""

import dis
import functools
import inspect
import itertools
import signal
import sys
import traceback
from types import CodeType, FrameType
from typing import Iterator

import torch
import torch.distributed as dist

from . import exits
from .rank_tables import note_reordering as note_reordering

# Their callbacks only convert and divide.
_PYTORCHS_PLAIN_HOOKS = "torch.distributed.algorithms.ddp_comm_hooks.default_hooks"


def callbacks_may_start_collectives() -> bool:
    """Those of the future that is being taken. If not, any number of futures may be in flight.

    That is certain only where no code of the script's can get hold of the future: when backward()
    has called DistributedDataParallel, and that has called no hook but one of PyTorch's plain ones.
    """
    frame = sys._getframe().f_back
    while frame is not None and frame.f_globals.get("__name__") == _PYTORCHS_PLAIN_HOOKS:
        frame = frame.f_back
    return frame is None or frame.f_code.co_name != "_engine_run_backward"


def original_of(sparse: torch.Tensor) -> torch.Tensor:
    """PyTorch passes a complex tensor as a real view, and new entries in a sparse view do not reach it.

    In inference mode a view does not know its base, which is then only among PyTorch's arguments.
    """
    def is_pytorchs(frame: FrameType) -> bool:
        return frame.f_globals.get("__name__", "").startswith("torch.")

    candidates: list[object] = [sparse._base]
    for frame in itertools.takewhile(is_pytorchs, _callers_of(sys._getframe())):
        candidates += _arguments_in(frame)
    for each in candidates:
        if (isinstance(each, torch.Tensor) and each.is_sparse and each.is_complex()
                and each.shape == sparse.shape[:-1]):
            return each
    return sparse


def note_new_ranks() -> None:
    """PyTorch lists the default group's ranks only when it is made, and builds meshes from that list."""
    if (world := dist.group.WORLD) is not None:
        dist.distributed_c10d._world.pg_group_ranks[world] = {rank: rank for rank in range(world.size())}


def how_to_leave() -> tuple[str | None, float, bool]:
    """For a group that is being destroyed: as exits.terms(), and whether all others are too."""
    frames = list(_callers_of(sys._getframe()))
    reason, seconds = exits.terms()
    # The other ranks may then never do their part.
    if _is_unwinding() or _is_in_signal_handler(frames):
        seconds = 0.0
    return reason, seconds, any(map(_destroys_all_groups, frames))


def _is_unwinding() -> bool:
    error = sys.exc_info()[1]
    return error is not None and not (isinstance(error, SystemExit) and not error.code)


def _is_in_signal_handler(frames: list[FrameType]) -> bool:
    """A handler may have replaced itself, or deleted its arguments, so either sign counts.

    But the script may also call an installed handler itself, which its arguments show if it keeps them.
    """
    handlers = {_code_of(signal.getsignal(each)) for each in signal.valid_signals()}
    return any(_was_given_a_signal(frame) or (frame.f_code in handlers and _changes_its_arguments(frame.f_code))
               for frame in frames)


def _changes_its_arguments(code: CodeType) -> bool:
    names, rest, _ = inspect.getargs(code)
    targets = (each.argval if isinstance(each.argval, tuple) else [each.argval] for each in dis.get_instructions(code)
               if each.opname.startswith(("STORE_FAST", "DELETE_FAST", "STORE_DEREF", "DELETE_DEREF")))
    return not {*names, rest}.isdisjoint(itertools.chain.from_iterable(targets))


def _code_of(handler: object) -> CodeType | None:
    while isinstance(handler, functools.partial):
        handler = handler.func
    return getattr(handler, "__code__", None) or getattr(type(handler).__call__, "__code__", None)


def _was_given_a_signal(frame: FrameType) -> bool:
    """Its number, and the frame that it has interrupted."""
    return frame.f_back is not None and any(
        type(first) is int and second is frame.f_back for first, second in itertools.pairwise(_arguments_in(frame)))


def _destroys_all_groups(frame: FrameType) -> bool:
    is_destroying = frame.f_code is inspect.unwrap(dist.distributed_c10d.destroy_process_group).__code__
    return is_destroying and frame.f_locals.get("group") in (None, dist.group.WORLD)


def _callers_of(frame: FrameType) -> Iterator[FrameType]:
    return (each for each, _ in itertools.islice(traceback.walk_stack(frame), 1, None))


def _arguments_in(frame: FrameType) -> list[object]:
    names, rest, keywords, values = inspect.getargvalues(frame)
    more, named = values.get(rest or ""), values.get(keywords or "")
    return [*map(values.get, names), *(more if isinstance(more, tuple) else ()),
            *(named.values() if isinstance(named, dict) else ())]
