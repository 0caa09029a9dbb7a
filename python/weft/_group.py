"""Groups of ranks, and what they can do together."""

import threading
from ctypes import byref, c_int, c_void_p
from typing import TYPE_CHECKING, Callable, Literal, Sequence, get_args

import numpy

from ._arrays import Array, Output, address_of, as_input, elements_of
from ._errors import OK, PENDING, InvalidError
from ._library import MOST_REQUESTS, call, create, last_error, library, number, numbers
from ._request import Request, Result

if TYPE_CHECKING:
    from ._client import Client

# Both are in the order of their C enumerations.
Reduction = Literal["sum", "average", "product", "min", "max"]
Algorithm = Literal["auto", "ring", "halving-doubling", "auto-fixed"]


def _code_of(choice: str, choices: object) -> int:
    names = get_args(choices)
    if choice not in names:
        raise InvalidError(f"{choice!r} is not one of {', '.join(names)}")
    return names.index(choice)


class Group:
    """Ranks that work together. Made by Client.join() or Group.subset().

    Every rank starts the same collectives in the same order. Each call returns at once, and wait()
    on its request returns the output. Arrays may have any layout, and may overlap. A group fails as
    a whole: after one error from wait(), close it and form another.
    """

    def __init__(self, client: "Client", handle: c_void_p) -> None:
        self._client = client
        self._handle: c_void_p | None = handle
        self._lock = threading.RLock()
        self._unfinished: set[Request] = set()
        self.rank: int = library().weft_group_rank(handle)
        self.size: int = library().weft_group_size(handle)
        client._groups.add(self)

    def allreduce(
        self,
        array: Array,
        out: Array | None = None,
        *,
        op: Reduction = "sum",
        algorithm: Algorithm = "auto",
    ) -> Request[Array]:
        """Reduces every rank's array, in place unless `out` is given. All get the same bits.

        "auto" may add in another order for a slow cable or a measured round trip.
        "auto-fixed" never does.
        """
        source = as_input(array)
        output = Output(array if out is None else out, source.dtype, source.size)
        elements = elements_of(source, reduced=True)
        codes = _code_of(op, Reduction), _code_of(algorithm, Algorithm)
        return self._start(
            "weft_allreduce", output.finish, source, output.contiguous, *elements, *codes
        )

    def reduce_scatter(
        self, array: Array, out: Array | None = None, *, op: Reduction = "sum"
    ) -> Request[Array]:
        """`array` is `size` equal parts. Rank r gets the reduction of everyone's part r."""
        source = as_input(array)
        count, code = elements_of(source, parts=self.size, reduced=True)
        output = Output(
            numpy.empty(count, source.dtype) if out is None else out, source.dtype, count
        )
        arguments = source, output.contiguous, count, code, _code_of(op, Reduction)
        return self._start("weft_reduce_scatter", output.finish, *arguments)

    def allgather(self, array: Array, out: Array | None = None) -> Request[Array]:
        """Row r of the output is rank r's array."""
        source = as_input(array)
        if out is None:
            out = numpy.empty((self.size, *source.shape), source.dtype)
        output = Output(out, source.dtype, source.size * self.size)
        return self._start(
            "weft_allgather", output.finish, source, output.contiguous, *elements_of(source)
        )

    def broadcast(self, array: Array, root: int) -> Request[Array]:
        """Copies the root's array into every other rank's."""
        if root == self.rank:
            source = as_input(array)
            return self._start("weft_broadcast", lambda: array, source, *elements_of(source), root)
        output = Output(array)
        return self._start(
            "weft_broadcast", output.finish, output.contiguous, *elements_of(array), number(root)
        )

    def alltoall(self, array: Array, out: Array | None = None) -> Request[Array]:
        """`array` is `size` equal parts. Part r of rank s becomes part s of rank r."""
        source = as_input(array)
        elements = elements_of(source, parts=self.size)
        output = Output(numpy.empty_like(source) if out is None else out, source.dtype, source.size)
        return self._start("weft_alltoall", output.finish, source, output.contiguous, *elements)

    def barrier(self) -> Request[None]:
        """Ends on no rank before every rank has started it."""
        return self._start("weft_barrier", lambda: None)

    def send(self, array: Array, to_rank: int) -> Request[None]:
        """Ends once the receiver holds every byte. Messages between two ranks keep their order."""
        source = as_input(array)
        return self._start("weft_send", lambda: None, source, *elements_of(source), number(to_rank))

    def receive(self, out: Array, from_rank: int) -> Request[Array]:
        """Fills `out`, which must have the size and type of what is sent."""
        output = Output(out)
        return self._start(
            "weft_receive", output.finish, output.contiguous, *elements_of(out), number(from_rank)
        )

    def find_sender(self) -> int | None:
        """A rank whose send waits for a receive() that has not been started. They take turns."""
        rank = c_int()
        with self._lock:
            status = library().weft_find_sender(self._open(), byref(rank))
        if status not in (OK, PENDING):
            raise last_error(status)
        return rank.value if status == OK else None

    def subset(self, ranks: Sequence[int]) -> "Group":
        """A group whose rank i is `ranks[i]` of this one. Only those ranks call this."""
        with self._lock:
            handle = create("weft_group_subset", self._open(), numbers(ranks), len(ranks))
            return Group(self._client, handle)

    def set_weight(self, weight: int) -> None:
        """Sets its share of a contended link, from 1 to 256. Groups start at 16; files have 1."""
        with self._lock:
            call("weft_group_set_weight", self._open(), number(weight))

    def set_timeout(self, seconds: float) -> None:
        """Replaces the timeout given to join(), for operations that are started afterwards."""
        with self._lock:
            call("weft_group_set_timeout", self._open(), float(seconds))

    def abort(self, reason: str = "") -> None:
        """Fails the group on every rank with AbortedError, quoting `reason`."""
        with self._lock:
            if self._handle is not None:
                library().weft_group_abort(self._open(), reason.encode(errors="replace") or None)

    def close(self) -> None:
        """Leaves. This aborts the group if any of this rank's operations is unfinished."""
        with self._lock:
            if self._handle is None:
                return
            handle = self._open()
            if not all(request.done() for request in list(self._unfinished)):
                self.abort("it closed the group with operations unfinished")
            for request in list(self._unfinished):
                request.done(timeout=None)
            self._handle = None
            library().weft_group_destroy(handle)
            self._client._groups.discard(self)

    def __enter__(self) -> "Group":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, Exception):
            self.abort(f"it raised {error!r}")
        self.close()

    def _open(self) -> c_void_p:
        self._client._check_process()
        if self._handle is None:
            raise InvalidError("the group has been closed")
        return self._handle

    def _start(
        self, function: str, finish: Callable[[], Result], *arguments: Array | int
    ) -> Request[Result]:
        raw = [address_of(item) if isinstance(item, numpy.ndarray) else item for item in arguments]
        with self._lock:
            if len(self._unfinished) >= MOST_REQUESTS:
                for request in list(self._unfinished):  # Some may have been dropped unwaited.
                    request.done()
            handle = create(function, self._open(), *raw)
            return Request(handle, finish, (self, arguments), self._unfinished)
