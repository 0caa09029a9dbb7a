"""PyTorch's collectives, in terms of Weft's. The method names are PyTorch's."""

import itertools
from datetime import timedelta
from typing import Iterable, Sequence

import numpy
import torch
import torch.distributed as dist
from torch import Tensor

from .. import InvalidError, Request
from .._arrays import Array
from .channels import Channels
from .monitored import monitored_barrier
from .steps import exchange, outline_of, sum_sparse
from .tensors import check_sizes, fill, only, reduction_of, view_of, views_of_parts, widened
from .work import Finisher, Work


class Collectives:
    """To be mixed with one of PyTorch's classes, which supplies rank() and size()."""

    def __init__(self, store: dist.Store, rank: int, size: int, timeout: timedelta) -> None:
        self._finisher = Finisher()  # Before the client, so that at exit it stops after it.
        try:
            self._channels = Channels(store, rank, size, timeout.total_seconds())
        except BaseException:
            self._finisher.stop()
            raise
        self._group = self._channels.main
        self._monitored_barriers = itertools.count()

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
        outlines = self._group.allgather(outline_of(own))
        steps = sum_sparse(self._channels.steps, outlines, own, output)
        return self._in_steps("sparse_all_reduce", tensors, steps, tensors)

    def allreduce_coalesced(self, tensors: Sequence[Tensor], opts=None) -> Work:
        op = reduction_of(opts)
        arrays = [view_of(tensor) for tensor in tensors]
        requests = [self._group.allreduce(widened(array), op=op) for array in arrays]
        return self._work("all_reduce", tensors, requests, tensors, _filler(arrays, requests))

    def reduce(self, tensors: Sequence[Tensor], opts) -> Work:
        array = view_of(only(tensors))
        is_root = self._root_of(opts) == self.rank()
        operand = widened(array) if is_root else widened(array).copy()
        request = self._group.allreduce(operand, op=reduction_of(opts))
        finish = _filler([array], [request]) if is_root else None
        return self._work("reduce", tensors, [request], tensors, finish)

    def reduce_scatter(self, outputs, inputs, opts=None) -> Work:
        output = only(outputs)
        check_sizes(views_of_parts(only(inputs), self.size(), output), output.numel())
        whole = torch.cat([part.detach().reshape(-1) for part in only(inputs)])
        return self.reduce_scatter_single(output, whole, opts)

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts=None) -> Work:
        return self.reduce_scatter_single_coalesced([output], [input], opts)

    def reduce_scatter_single_coalesced(self, outputs, inputs, opts=None) -> Work:
        op = reduction_of(opts)
        arrays = [view_of(output) for output in outputs]
        requests = [
            self._group.reduce_scatter(widened(view_of(input)), widened(array), op=op)
            for array, input in zip(arrays, inputs, strict=True)
        ]
        return self._work("reduce_scatter", inputs, requests, outputs, _filler(arrays, requests))

    # ---- Moving data

    def broadcast(self, tensors: Sequence[Tensor], opts) -> Work:
        request = self._group.broadcast(view_of(only(tensors)), opts.rootRank)
        return self._work("broadcast", tensors, [request], tensors)

    def allgather(self, outputs, inputs, opts=None) -> Work:
        return self.allgather_coalesced([[part] for part in only(outputs)], [only(inputs)])

    def allgather_coalesced(self, outputs_by_rank, inputs, opts=None) -> Work:
        columns = []
        for source, *outputs in zip(inputs, *outputs_by_rank, strict=True):
            columns.append(views_of_parts(outputs, self.size(), source))
            check_sizes(columns[-1], source.numel())
        requests = [self._group.allgather(view_of(source)) for source in inputs]

        def finish() -> None:
            for parts, request in zip(columns, requests):
                for rank, part in enumerate(parts):
                    fill(part, request.wait()[rank, ...])

        outputs = [part for parts in outputs_by_rank for part in parts]
        return self._work("all_gather", inputs, requests, outputs, finish)

    def all_gather_single(self, output: Tensor, input: Tensor, opts=None) -> Work:
        return self.all_gather_single_coalesced([output], [input], opts)

    def all_gather_single_coalesced(self, outputs, inputs, opts=None) -> Work:
        requests = [
            self._group.allgather(view_of(input), view_of(output))
            for output, input in zip(outputs, inputs, strict=True)
        ]
        return self._work("all_gather", inputs, requests, outputs)

    def gather(self, outputs, inputs, opts) -> Work:
        source, root = only(inputs), self._root_of(opts)
        tensors = only(outputs) if root == self.rank() else []
        parts = views_of_parts(tensors, self.size(), source) if root == self.rank() else []
        check_sizes(parts, source.numel())
        # The root's own part is copied last, when the others have arrived.
        sent = view_of(source).copy() if _share_memory(inputs, tensors) else view_of(source)
        steps = self._exchange({root: sent}, dict(enumerate(parts)), root)
        return self._in_steps("gather", inputs, steps, tensors)

    def gather_single(self, output: Tensor, input: Tensor, opts) -> Work:
        is_root = opts.rootRank == self.rank()
        return self.gather([output.view(self.size(), -1).unbind()] if is_root else [], [input], opts)

    def scatter(self, outputs, inputs, opts) -> Work:
        output, root = only(outputs), self._root_of(opts)
        parts = views_of_parts(only(inputs), self.size(), output) if root == self.rank() else []
        check_sizes(parts, output.numel())
        steps = self._exchange(dict(enumerate(parts)), {root: view_of(output)}, root)
        return self._in_steps("scatter", only(inputs) if parts else [], steps, outputs)

    def alltoall(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts=None) -> Work:
        sent = views_of_parts(inputs, self.size(), inputs[0])
        received = views_of_parts(outputs, self.size(), inputs[0])
        # The first parts arrive before the last are sent.
        if _share_memory(inputs, outputs):
            sent = [part.copy() for part in sent]
        steps = self._exchange(dict(enumerate(sent)), dict(enumerate(received)))
        return self._in_steps("all_to_all", inputs, steps, outputs)

    def all_to_all_single(self, output, input, output_splits, input_splits, opts=None) -> Work:
        if not output_splits and not input_splits:
            request = self._group.alltoall(view_of(input), view_of(output))
            return self._work("all_to_all", [input], [request], [output])
        outputs = output.split(list(output_splits) or self._even_splits(output))
        return self.alltoall(outputs, input.split(list(input_splits) or self._even_splits(input)))

    def barrier(self, opts=None) -> Work:
        return self._work("barrier", [], [self._group.barrier()], [])

    def _monitored_barrier(self, timeout: timedelta, names_all: bool) -> None:
        # PyTorch passes -1 ms for a timeout that was not given.
        seconds = timeout.total_seconds() if timeout >= timedelta() else self._channels.timeout
        purpose = f"monitored barrier {next(self._monitored_barriers)}"
        group = self._channels.join(purpose, seconds + self._channels.timeout)
        monitored_barrier(group, seconds, names_all)

    # What earlier versions of PyTorch call them.
    _allgather_base = all_gather_single
    allgather_into_tensor_coalesced = all_gather_single_coalesced
    _reduce_scatter_base = reduce_scatter_single
    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced
    alltoall_base = all_to_all_single

    # ---- Messages

    def send(self, tensors: Sequence[Tensor], peer: int, tag: int = 0) -> Work:
        request = self._channels.inbox(tag).group.send(view_of(only(tensors)), peer)
        return self._finisher.add(Work("send", tensors, [request], tensors), is_message=True)

    def recv(self, tensors: Sequence[Tensor], peer: int | None, tag: int = 0) -> Work:
        inbox = self._channels.inbox(tag)
        request = inbox.receive(view_of(only(tensors)), peer, self._channels.timeout)
        work = Work("recvAnySource" if peer is None else "recv", tensors, [request], tensors)
        work.find_source = lambda: request.sender if peer is None else peer
        return self._finisher.add(work, is_message=True)

    def recv_anysource(self, tensors: Sequence[Tensor], tag: int = 0) -> Work:
        return self.recv(tensors, None, tag)

    # ---- The group itself

    def abort(self) -> None:
        self._channels.abort("it aborted the process group")
        self.shutdown()

    def shutdown(self) -> None:
        self._channels.close()
        self._finisher.stop()

    def set_timeout(self, timeout: timedelta) -> None:
        self._channels.set_timeout(timeout.total_seconds())

    def getBackendName(self) -> str:
        return "weft"

    # ---- Shared by the above

    def _work(self, name: str, inputs, requests: Sequence[Request], outputs, finish=None) -> Work:
        return self._finisher.add(Work(name, inputs, requests, outputs, finish))

    def _in_steps(self, name: str, inputs, steps: Iterable[Request], outputs) -> Work:
        return self._finisher.add(Work(name, inputs, steps, outputs, steps_in=self._channels.steps))

    def _exchange(
        self, sent: dict[int, Array], received: dict[int, Array], root: int = 0
    ) -> Iterable[Request]:
        rank = self.rank()
        if rank in sent:
            check_sizes([received[rank]], sent[rank].size)
        # Empty, but it tells a rank that has called some other collective so at once.
        roll_call = self._group.broadcast(numpy.empty(0), root)
        return exchange(self._channels.steps, roll_call, sent, received)

    def _root_of(self, opts) -> int:
        if not 0 <= opts.rootRank < self.size():
            raise InvalidError(f"there is no rank {opts.rootRank} in a group of {self.size()}")
        return opts.rootRank

    def _even_splits(self, tensor: Tensor) -> list[int]:
        return [len(tensor) // self.size()] * self.size()


def _share_memory(inputs: Sequence[Tensor], outputs: Sequence[Tensor]) -> bool:
    written = {output.untyped_storage().data_ptr() for output in outputs}
    return any(input.untyped_storage().data_ptr() in written for input in inputs)


def _filler(arrays: Sequence[Array], requests: Sequence[Request]):
    def finish() -> None:
        for array, request in zip(arrays, requests):
            fill(array, request.wait())

    return finish
