"""PyTorch's collectives, in terms of Weft's. The method names are PyTorch's."""

import itertools
import math
import os
import sys
import traceback
from datetime import timedelta
from types import FrameType
from typing import TYPE_CHECKING, Callable, Iterator, Sequence

import numpy
import torch
import torch.distributed as dist
from torch import Tensor

from .. import AbortedError, InvalidError, _endings
from .._arrays import Array
from .callbacks import has_callbacks_due, take_turn
from .calls import Call, Channel
from .channels import Channels
from .exits import deadline_for_last_work, is_in_a_signal_handler, note_script
from .finisher import Finisher
from .hooks import replace_built_in_hooks
from .latch import Latch
from .monitored import monitored_barrier
from .roll_calls import roll_call, roll_call_before_steps
from .steps import Steps, exchange, exchange_with_all, outline_of, sum_sparse
from .tensors import (
    check_sizes,
    fill,
    only,
    operand_of,
    reducible,
    reduction_of,
    view_of,
    views_of_parts,
)
from .work import Work, make_failures_visible

# A thread that is inside PyTorch when the interpreter ends takes the process down.
_LONGEST_WAIT_FOR_LAST_CALLBACKS_SECONDS = 10

_WAYS_TO_END = {"abort", "shutdown", "_end_at_exit", "destroy_process_group", "_abort_process_group"}

_recorders_kept: list[object] = []


class Collectives:
    """To be mixed with one of PyTorch's classes, which supplies rank() and size().

    Each collective prepares all its calls, which checks them, before it starts any. So one that
    raises InvalidError has done nothing.
    """

    if TYPE_CHECKING:

        def rank(self) -> int: ...
        def size(self) -> int: ...

    def __init__(self, store: dist.Store, rank: int, size: int, timeout: timedelta) -> None:
        make_failures_visible()
        replace_built_in_hooks()
        note_script()
        self._channels = Channels(store, rank, size, timeout.total_seconds())
        self._main = self._channels.main
        self._finisher = Finisher()
        self._last_collective: Latch | None = None  # Its end.
        self._monitored_barriers = itertools.count()
        self._process = os.getpid()
        _endings.register(self._end_at_exit)

    # ---- Reductions

    def allreduce(self, tensors: Sequence[Tensor] | Tensor, opts=None) -> Work:
        tensors = [tensors] if isinstance(tensors, Tensor) else tensors
        if only(tensors).is_sparse:
            return self.allreduce_sparse(tensors, opts)
        return self.allreduce_coalesced(tensors, opts)

    def allreduce_sparse(self, tensors: Sequence[Tensor], opts=None) -> Work:
        if reduction_of(opts) != "sum":
            raise InvalidError("sparse tensors are reduced only with SUM")
        output = only(tensors)
        own = output.detach().coalesce()
        view_of(own._values())  # Refuses what cannot be sent, before anything has been started.
        outlines = self._main.allgather(outline_of(own))
        calls = [roll_call_before_steps(self._main, "sparse_all_reduce"), outlines]
        steps = itertools.chain(calls, sum_sparse(self._channels.steps, outlines, own, output))
        return self._start("sparse_all_reduce", opts, tensors, calls, tensors, steps=steps)

    def allreduce_coalesced(self, tensors: Sequence[Tensor], opts=None) -> Work:
        op = reduction_of(opts)
        arrays = [operand_of(tensor, op) for tensor in tensors]
        operands = [reducible(array, tensor.dtype) for array, tensor in zip(arrays, tensors)]
        waits = self._waits_for_another(len(tensors))
        sums = [self._main.allreduce(each, _output_for(each, waits), op=op) for each in operands]
        return self._start("all_reduce", opts, tensors, sums, tensors, _filler(arrays, sums))

    def reduce(self, tensors: Sequence[Tensor], opts) -> Work:
        op, root = reduction_of(opts), self._root_of(opts)
        array = operand_of(only(tensors), op)
        operand = reducible(array, only(tensors).dtype)
        total = self._main.allreduce(operand, _output_for(operand, True), op=op)
        calls = [roll_call(self._main, "reduce", root), total]
        finish = _filler([array], [total]) if root == self.rank() else None
        return self._start("reduce", opts, tensors, calls, tensors, finish)

    def reduce_scatter(self, outputs, inputs, opts=None) -> Work:
        output, op = only(outputs), reduction_of(opts)
        check_sizes(views_of_parts(only(inputs), self.size(), output), output.numel())
        whole = numpy.concatenate([operand_of(part, op).reshape(-1) for part in only(inputs)])
        return self._reduce_scatter(outputs, [whole], only(inputs), opts)

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts=None) -> Work:
        return self.reduce_scatter_single_coalesced([output], [input], opts)

    def reduce_scatter_single_coalesced(self, outputs, inputs, opts=None) -> Work:
        for output, input in _pairs(outputs, inputs):
            views_of_parts([input], 1, output)  # Widening would hide that their types differ.
        wholes = [operand_of(input, reduction_of(opts)) for input in inputs]
        return self._reduce_scatter(outputs, wholes, inputs, opts)

    def _reduce_scatter(self, outputs, wholes: Sequence[Array], inputs, opts) -> Work:
        op = reduction_of(opts)
        arrays = [operand_of(output, op) for output in outputs]
        waits = self._waits_for_another(len(outputs)) and _share_memory(inputs, outputs)
        sums = [
            self._main.reduce_scatter(
                reducible(whole, dtype), _output_for(reducible(array, dtype), waits), op=op
            )
            for array, whole, dtype in zip(arrays, wholes, (each.dtype for each in outputs))
        ]
        return self._start("reduce_scatter", opts, inputs, sums, outputs, _filler(arrays, sums))

    # ---- Moving data

    def broadcast(self, tensors: Sequence[Tensor], opts) -> Work:
        call = self._main.broadcast(view_of(only(tensors)), opts.rootRank)
        return self._start("broadcast", opts, tensors, [call], tensors)

    def allgather(self, outputs, inputs, opts=None) -> Work:
        return self.allgather_coalesced([[part] for part in only(outputs)], [only(inputs)], opts)

    def allgather_coalesced(self, outputs_by_rank, inputs, opts=None) -> Work:
        columns = []
        for outputs in outputs_by_rank:
            _pairs(outputs, inputs)
        for source, *outputs in zip(inputs, *outputs_by_rank):
            columns.append(views_of_parts(outputs, self.size(), source))
            check_sizes(columns[-1], source.numel())
        calls = [self._main.allgather(view_of(source)) for source in inputs]

        def finish() -> None:
            for parts, call in zip(columns, calls):
                gathered = call.wait()
                for rank, part in enumerate(parts):
                    fill(part, gathered[rank, ...])

        outputs = [part for parts in outputs_by_rank for part in parts]
        return self._start("all_gather", opts, inputs, calls, outputs, finish)

    def all_gather_single(self, output: Tensor, input: Tensor, opts=None) -> Work:
        return self.all_gather_single_coalesced([output], [input], opts)

    def all_gather_single_coalesced(self, outputs, inputs, opts=None) -> Work:
        waits = self._waits_for_another(len(outputs))
        arrays, calls = [], []
        for output, input in _pairs(outputs, inputs):
            source, array = view_of(input), view_of(output)
            spares_input = waits and _gathers_over(source, array, self.rank())
            arrays.append(array)
            calls.append(self._main.allgather(source, _output_for(array, spares_input)))
        return self._start("all_gather", opts, inputs, calls, outputs, _filler(arrays, calls))

    def gather(self, outputs, inputs, opts) -> Work:
        tensors = only(outputs) if self._root_of(opts) == self.rank() else []
        return self._gather(tensors, only(inputs), opts, tensors)

    def gather_single(self, output: Tensor, input: Tensor, opts) -> Work:
        if self._root_of(opts) != self.rank():
            return self._gather([], input, opts, [])
        check_sizes([view_of(output)], self.size() * input.numel())
        return self._gather(output.view(self.size(), input.numel()).unbind(), input, opts, [output])

    def _gather(self, tensors: Sequence[Tensor], source: Tensor, opts, results) -> Work:
        root = opts.rootRank
        parts = views_of_parts(tensors, self.size(), source) if root == self.rank() else []
        check_sizes(parts, source.numel())
        sent, in_place = {root: view_of(source)}, _share_memory([source], tensors)
        call = roll_call_before_steps(self._main, "gather", root)
        steps = exchange(self._channels.steps, call, sent, dict(enumerate(parts)), in_place)
        return self._start("gather", opts, [source], [call], results, steps=steps)

    def scatter(self, outputs, inputs, opts) -> Work:
        output, root = only(outputs), self._root_of(opts)
        parts = views_of_parts(only(inputs), self.size(), output) if root == self.rank() else []
        check_sizes(parts, output.numel())
        call = roll_call_before_steps(self._main, "scatter", root)
        steps = exchange(self._channels.steps, call, dict(enumerate(parts)), {root: view_of(output)})
        tensors = only(inputs) if parts else []
        return self._start("scatter", opts, tensors, [call], outputs, steps=steps)

    def alltoall(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts=None) -> Work:
        call = roll_call_before_steps(self._main, "all_to_all")
        in_messages = self._prepare_all_to_all(call, outputs, inputs)
        steps = exchange_with_all(self._channels.steps, call, None, lambda: in_messages)
        return self._start("all_to_all", opts, inputs, [call], outputs, steps=steps)

    def all_to_all_single(self, output, input, output_splits, input_splits, opts=None) -> Work:
        output_splits = self._splits_of(output, output_splits)
        input_splits = self._splits_of(input, input_splits)
        call = roll_call_before_steps(self._main, "all_to_all")

        def prepare_messages() -> Steps:
            outputs = output.detach().split(output_splits)
            return self._prepare_all_to_all(call, outputs, input.detach().split(input_splits))

        if len(set(output_splits)) == len(set(input_splits)) == 1:
            evenly = self._channels.steps.alltoall(view_of(input), view_of(output))
            evenly.timeout = self._timeout_of(opts)  # The channel's is still an earlier work's.
            steps = exchange_with_all(self._channels.steps, call, evenly, prepare_messages)
        else:
            in_messages = prepare_messages()
            steps = exchange_with_all(self._channels.steps, call, None, lambda: in_messages)
        return self._start("all_to_all", opts, [input], [call], [output], steps=steps)

    def _prepare_all_to_all(self, call: Call, outputs, inputs) -> Steps:
        sent = views_of_parts(inputs, self.size(), inputs[0])
        received = views_of_parts(outputs, self.size(), inputs[0])
        check_sizes([received[self.rank()]], sent[self.rank()].size)
        by_rank = dict(enumerate(sent)), dict(enumerate(received))
        return exchange(self._channels.steps, call, *by_rank, _share_memory(inputs, outputs))

    def barrier(self, opts=None) -> Work:
        return self._start("barrier", opts, [], [self._main.barrier()], [])

    def _monitored_barrier(self, timeout: timedelta, names_all: bool) -> None:
        # PyTorch passes -1 ms for a timeout that was not given.
        seconds = timeout.total_seconds() if timeout >= timedelta() else self._channels.timeout
        purpose = f"monitored barrier {next(self._monitored_barriers)}"
        channel = self._channels.join_late(purpose, seconds + self._channels.timeout)
        try:
            monitored_barrier(channel, seconds, names_all)
        finally:
            self._channels.leave(channel)

    # What earlier versions of PyTorch call them.
    _allgather_base = all_gather_single
    allgather_into_tensor_coalesced = all_gather_single_coalesced
    _reduce_scatter_base = reduce_scatter_single
    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced
    alltoall_base = all_to_all_single

    # ---- Messages

    def send(self, tensors: Sequence[Tensor], peer: int, tag: int = 0) -> Work:
        channel = self._channels.inbox(tag).channel
        call = channel.send(view_of(only(tensors)), peer)
        call.hold_timeout()
        work = Work("send", tensors, [call], tensors, channel.timeout, line=call.queue)
        work.send = call
        return self._hand_over(work, channel, [call])

    def recv(self, tensors: Sequence[Tensor], peer: int | None, tag: int = 0) -> Work:
        inbox = self._channels.inbox(tag)
        receive = inbox.receive(view_of(only(tensors)), peer)
        name = "recvAnySource" if peer is None else "recv"
        line = receive if peer is None else (inbox, peer)
        work = Work(name, tensors, [receive], tensors, inbox.channel.timeout, line=line)
        work.receive = receive
        return self._hand_over(work, inbox.channel, [])

    def recv_anysource(self, tensors: Sequence[Tensor], tag: int = 0) -> Work:
        return self.recv(tensors, None, tag)

    # ---- The group itself

    def abort(self) -> None:
        self._channels.abort("it aborted the process group")
        self._end(lets_work_end=False)

    def shutdown(self) -> None:
        # When an error or a signal ends the script, the other ranks may never do their part.
        error = sys.exc_info()[1]
        is_well = error is None or (isinstance(error, SystemExit) and not error.code)
        self._end(lets_work_end=is_well and not is_in_a_signal_handler())

    def _end_at_exit(self) -> None:
        if os.getpid() != self._process:
            return
        error = _endings.uncaught_error()
        if isinstance(error, Exception):
            self._channels.abort(f"it raised {error!r}")
        self._end(lets_work_end=error is None, deadline=deadline_for_last_work())

    def _end(self, *, lets_work_end: bool, deadline: float = math.inf) -> None:
        # A callback or a signal handler cannot wait for what it is itself holding up.
        may_wait = not any(map(_is_in_an_operation, traceback.walk_stack(sys._getframe(1))))
        try:
            if lets_work_end and may_wait:
                self._finisher.drain(self._channels.timeout, deadline)
        finally:
            self._channels.close()
            self._finisher.stop()
        if may_wait:
            self._finisher.join(_LONGEST_WAIT_FOR_LAST_CALLBACKS_SECONDS)
            _endings.unregister(self._end_at_exit)
        else:
            self._keep_flight_recorder()

    def _keep_flight_recorder(self) -> None:
        """Removing it, as PyTorch does next, waits for the call that a signal has interrupted."""
        recorders = getattr(dist.distributed_c10d._world, "pg_flight_recorder_hooks", {})
        cpu = torch.device("cpu")
        for group in list(recorders):
            if cpu in group._device_types and group._get_backend(cpu) is self:
                _recorders_kept.append(recorders.pop(group))

    def set_timeout(self, timeout: timedelta) -> None:
        self._channels.set_timeout(timeout.total_seconds())

    def getBackendName(self) -> str:
        return "weft"

    # ---- Shared by the above

    def _start(
        self,
        name: str,
        opts,
        inputs: Sequence[Tensor],
        calls: Sequence[Call],
        outputs: Sequence[Tensor],
        finish: Callable[[], None] | None = None,
        *,
        steps: Steps | None = None,
    ) -> Work:
        """`calls` are in the main channel. If there are `steps`, they must yield those too."""
        timeout = self._timeout_of(opts)
        for call in calls:
            call.timeout = timeout
        steps_in = None if steps is None else self._channels.steps
        work = Work(name, inputs, steps or calls, outputs, timeout, finish, steps_in=steps_in)
        return self._hand_over(work, self._main, calls)

    def _hand_over(self, work: Work, channel: Channel, calls: Sequence[Call]) -> Work:
        try:
            if not work.is_message:
                take_turn(work.ended)
                self._last_collective = work.ended
            channel.room.start(calls)
            self._finisher.add(work)
        except BaseException as error:  # Such as Ctrl-C. The script cannot know what has begun.
            channel.group.abort(f"it raised {error!r}")
            work.ended.set()
            raise
        if channel.is_closed:  # The finisher may have gone.
            raise AbortedError("the process group has been destroyed")
        return work

    def _waits_for_another(self, calls: int) -> bool:
        """Whether the next collective may fail although one of its calls has succeeded.

        It fails with any of its own, and with the collectives before it, which may end later.
        """
        last = self._last_collective
        return calls > 1 or (last is not None and not last.is_set) or has_callbacks_due()

    def _timeout_of(self, opts) -> float:
        # PyTorch passes -1 ms for a timeout that was not given.
        seconds = getattr(opts, "timeout", timedelta()).total_seconds()
        return seconds if seconds > 0 else self._channels.timeout

    def _root_of(self, opts) -> int:
        if not 0 <= opts.rootRank < self.size():
            raise InvalidError(f"there is no rank {opts.rootRank} in a group of {self.size()}")
        return opts.rootRank

    def _splits_of(self, tensor: Tensor, splits: Sequence[int]) -> list[int]:
        rows = len(tensor) if tensor.dim() > 0 else 1
        splits = list(splits) or [rows // self.size()] * self.size()
        if len(splits) != self.size() or sum(splits) != rows or min(splits) < 0:
            raise InvalidError(f"{rows} rows cannot be split among {self.size()} ranks as {splits}")
        return splits


def _is_in_an_operation(place: tuple[FrameType, int]) -> bool:
    frame, _ = place
    module = frame.f_globals.get("__name__", "")
    is_ours = module.startswith(f"{__package__}.") or module == dist.distributed_c10d.__name__
    return is_ours and frame.f_code.co_name not in _WAYS_TO_END


def _pairs(outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> Iterator[tuple[Tensor, Tensor]]:
    if len(outputs) != len(inputs):
        raise InvalidError(f"{len(inputs)} inputs need as many outputs, not {len(outputs)}")
    return zip(outputs, inputs)


def _share_memory(inputs: Sequence[Tensor], outputs: Sequence[Tensor]) -> bool:
    written = {output.untyped_storage().data_ptr() for output in outputs}
    return any(input.untyped_storage().data_ptr() in written for input in inputs)


def _gathers_over(input: Array, output: Array, rank: int) -> bool:
    """Whether an all-gather may change its input. It does not in the rank's own part."""
    is_own_part = (
        input.flags.c_contiguous
        and output.flags.c_contiguous
        and input.ctypes.data == output.ctypes.data + rank * input.nbytes
    )
    return not is_own_part and numpy.may_share_memory(input, output)


def _output_for(array: Array, waits: bool) -> Array:
    """A stand-in, if the result must wait: an input is to be intact after an error."""
    return numpy.empty(array.shape, array.dtype) if waits else array


def _filler(arrays: Sequence[Array], calls: Sequence[Call]):
    def finish() -> None:
        for array, call in zip(arrays, calls):
            fill(array, call.wait())

    return finish
