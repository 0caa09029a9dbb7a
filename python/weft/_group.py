"""Groups of ranks, and what they can do together."""

import contextlib
import math
import threading
import time
import weakref
from ctypes import byref, c_int, c_uint64, c_void_p, create_string_buffer
from typing import TYPE_CHECKING, Iterator, Literal, Sequence, get_args

import numpy

from ._arrays import Array, NamedType, as_input, as_output, elements_of
from ._call_request import CallRequest
from ._calls import Call, Counts, Kind, checked_counts
from ._errors import OK, PENDING, AbortedError, InvalidError
from ._library import MOST_REQUESTS, TICKET_BYTES, call, create, last_error, library, number, numbers
from ._request import Request, Result
from ._steps import StepOutcome, call_interruptibly

if TYPE_CHECKING:
    from ._client import Client

# Both are in the order of their C enumerations.
Reduction = Literal["sum", "average", "product", "min", "max", "and", "or", "xor"]
Algorithm = Literal["auto", "ring", "halving-doubling", "auto-fixed"]

_PREMULTIPLIED_SUM = 8

# How long close() waits for calls in other threads. Only a daemon that is down holds one longer.
_LONGEST_PARTING_SECONDS = 2


def _code_of(choice: str, choices: object) -> int:
    names = get_args(choices)
    if choice not in names:
        raise InvalidError(f"{choice!r} is not one of {', '.join(names)}")
    return names.index(choice)


def _reducing(kind: Kind, source: Array, op: Reduction, factor: float | None) -> Call:
    elements_of(source, reduced=True)  # Refuses a type that Weft can only move.
    if factor is None:
        return Call(kind, reduction=_code_of(op, Reduction))
    if op != "sum":
        raise InvalidError(f"only a sum takes a factor, and not {op!r}")
    return Call(kind, reduction=_PREMULTIPLIED_SUM, factor=factor)


def _output_for(source: Array, out: Array | None, shape: tuple[int, ...]) -> Array:
    if out is None:
        return numpy.empty(shape, source.dtype)
    if as_output(out).dtype != source.dtype or out.size != math.prod(shape):
        raise InvalidError(f"the output must be {math.prod(shape)} {source.dtype}, but is {out.size} {out.dtype}")
    return out


class Group:
    """Ranks that work together. Made by Client.join() or Group.subset().

    Every rank starts the same collectives in the same order. Each call returns at once, and wait()
    on its request returns the output. Arrays may have any layout, and may overlap. A group fails as
    a whole: after one error from wait(), close it and form another, or shrink() it. step() goes on
    without lost hosts by itself.

    Parts are equal unless there are `counts`, which give the elements in each rank's part. In a sum,
    each rank's array is first multiplied by that rank's `factor`, if it gives one.
    """

    def __init__(self, client: "Client", connection: object, handle: c_void_p) -> None:
        self._client = client
        self._handle: c_void_p | None = handle  # None once no further call may begin.
        self._connection = connection  # Disconnecting would free the handle. None once it has left.
        self._undestroyed = [handle]
        self._callers: dict[object, int] = {}  # The thread of each call that uses the handle.
        self._unfinished: set[Request] = set()
        self._receives: weakref.WeakSet[Request] = weakref.WeakSet()
        # Keeps a call's arrays alive if a signal handler raises before it has its Request.
        self._starting: dict[int, list[Array]] = {}
        self._sweep_at = MOST_REQUESTS
        self._is_changing = False  # A step or a vote is under way.
        self._read_place(handle)
        client._groups.add(self)
        if client._connection is None:  # It was closed while this group was being joined.
            self.close()
            raise InvalidError("the client has been closed")

    def allreduce(
        self,
        array: Array,
        out: Array | None = None,
        *,
        op: Reduction = "sum",
        algorithm: Algorithm = "auto",
        factor: float | None = None,
    ) -> Request[Array]:
        """Reduces every rank's array, in place unless `out` is given. All get the same bits.

        "auto" may add in another order for a slow cable, a lost port or a measured round trip.
        "auto-fixed" never does.
        """
        source = as_input(array)
        output = _output_for(source, array if out is None else out, source.shape)
        described = _reducing(Kind.ALLREDUCE, source, op, factor)
        described.algorithm = _code_of(algorithm, Algorithm)
        return self._start(described, output, source, output)

    def reduce(
        self,
        array: Array,
        root: int,
        out: Array | None = None,
        *,
        op: Reduction = "sum",
        factor: float | None = None,
    ) -> Request[Array | None]:
        """As allreduce(), but only the root gets the result. The others get None."""
        source = as_input(array)
        described = _reducing(Kind.REDUCE, source, op, factor)
        described.rank = number(root)
        if root != self.rank:
            return self._start(described, None, source, None)
        output = _output_for(source, array if out is None else out, source.shape)
        return self._start(described, output, source, output)

    def reduce_scatter(
        self,
        array: Array,
        out: Array | None = None,
        *,
        op: Reduction = "sum",
        counts: Counts | None = None,
        factor: float | None = None,
    ) -> Request[Array]:
        """`array` is `size` parts. Rank r gets the reduction of everyone's part r."""
        source = as_input(array)
        counts = self._parts_of(source, counts)
        described = _reducing(Kind.REDUCE_SCATTER, source, op, factor)
        output = _output_for(source, out, (counts[self.rank],))
        return self._start(described, output, source, output, counts)

    def allgather(
        self, array: Array, out: Array | None = None, *, counts: Counts | None = None
    ) -> Request[Array]:
        """Row r of the output is rank r's array. With `counts` they lie end to end."""
        return self._gather(Call(Kind.ALLGATHER), array, out, counts)

    def gather(
        self, array: Array, root: int, out: Array | None = None, *, counts: Counts | None = None
    ) -> Request[Array] | Request[None]:
        """As allgather(), but only the root gets the result, and only it needs `counts`."""
        described = Call(Kind.GATHER, rank=number(root))
        if root != self.rank:
            return self._start(described, None, as_input(array), None)
        return self._gather(described, array, out, counts)

    def scatter(
        self, array: Array | None, root: int, out: Array, *, counts: Counts | None = None
    ) -> Request[Array]:
        """The root's `array` is `size` parts, of which rank r gets part r. Others give only `out`."""
        described = Call(Kind.SCATTER, rank=number(root))
        if root != self.rank:
            output = as_output(out)
            return self._start(described, output, None, output)
        if array is None:
            raise InvalidError("the root of a scatter must give an array")
        source = as_input(array)
        counts = self._parts_of(source, counts)
        output = _output_for(source, out, (counts[self.rank],))
        return self._start(described, output, source, output, counts)

    def broadcast(self, array: Array, root: int) -> Request[Array]:
        """Copies the root's array into every other rank's."""
        described = Call(Kind.BROADCAST, rank=number(root))
        if root == self.rank:
            return self._start(described, array, as_input(array), None)
        output = as_output(array)
        return self._start(described, output, None, output)

    def alltoall(
        self,
        array: Array,
        out: Array | None = None,
        *,
        counts: Counts | None = None,
        out_counts: Counts | None = None,
    ) -> Request[Array]:
        """`array` is `size` parts. Part r of rank s becomes part s of rank r."""
        source = as_input(array)
        sent = self._parts_of(source, counts)
        received = self._parts_of(source if out is None or counts is None else out, out_counts)
        is_even = counts is None and out_counts is None
        output = _output_for(source, out, source.shape if is_even else (sum(received),))
        return self._start(Call(Kind.ALLTOALL), output, source, output, sent, received)

    def barrier(self) -> Request[None]:
        """Ends on no rank before every rank has started it."""
        return self._start(Call(Kind.BARRIER), None, None, None)

    def send(self, array: Array, to_rank: int, *, tag: int = 0) -> Request[None]:
        """Ends once the receiver holds every byte. Two ranks' messages with one tag keep their order."""
        described = Call(Kind.SEND, rank=number(to_rank), tag=number(tag))
        return self._start(described, None, as_input(array), None)

    def receive(self, out: Array, from_rank: int, *, tag: int = 0) -> Request[Array]:
        """Fills `out`, which must have the size and type of what is sent."""
        output = as_output(out)
        described = Call(Kind.RECEIVE, rank=number(from_rank), tag=number(tag))
        return self._start(described, output, None, output)

    def find_sender(self, *, tag: int = 0) -> int | None:
        """A rank whose send waits for a receive() that has not been started. They take turns."""
        rank = c_int()
        with self._in_use() as handle:
            status = library().weft_find_sender_with_tag(handle, number(tag), byref(rank))
        if status not in (OK, PENDING):
            raise last_error(status)
        return rank.value if status == OK else None

    def _offer_send(self, to_rank: int, announces: bool) -> bool:
        is_awaited = c_int()
        with self._in_use() as handle:
            call("weft_offer_send", handle, number(to_rank), announces, byref(is_awaited))
        return bool(is_awaited.value)

    def has_left(self, rank: int) -> bool:
        """Whether this host knows that `rank` has left. Asking makes it find out, so ask again."""
        has_left = c_int()
        with self._in_use() as handle:
            call("weft_group_has_left", handle, number(rank), byref(has_left))
        return bool(has_left.value)

    def subset(self, ranks: Sequence[int]) -> "Group":
        """A group whose rank i is `ranks[i]` of this one. Only those ranks call this."""
        with self._in_use() as handle:
            subset = create("weft_group_subset", handle, numbers(ranks), len(ranks))
            return Group(self._client, self._connection, subset)

    def step(
        self, *arrays: Array, op: Reduction = "sum", algorithm: Algorithm = "auto", root: int | None = None
    ) -> StepOutcome:
        """All-reduces the arrays in place, or with `root` broadcasts them, and waits for that.

        If hosts are lost the others go on, and all get the same bits. `rank` and `size` then change,
        as they may after an error. A rank that is left out gets ExcludedError.
        """
        calls, sources = [], []
        for array in arrays:
            sources.append(source := as_input(array))
            calls.append(_reducing(Kind.ALLREDUCE, source, op, None) if root is None else Call(Kind.BROADCAST))
            calls[-1].rank = number(root or 0)
            calls[-1].algorithm = _code_of(algorithm, Algorithm)
            calls[-1].set_inputs([source])
            calls[-1].set_outputs([as_output(array)])
        with self._in_use() as handle:
            for described, source in zip(calls, sources):
                described.type = self._type_of(source)
            fates = (c_int * library().weft_group_size(handle))()
            listed = (Call * len(calls))(*calls)
            self._change("weft_step", handle, listed, len(calls), None, fates)
        return StepOutcome.of(fates[:])

    def shrink(self, held: int = 0, *, grace: float = 0) -> tuple["Group", int]:
        """Fails this group, and returns that of the survivors with the least `held` that any gave.

        A silent host is left out after `grace` seconds, or by default after the group's timeout.
        """
        if c_uint64(held).value != held:
            raise InvalidError(f"`held` must be from 0 to 2**64 - 1, not {held}")
        least, smaller = c_uint64(), c_void_p()
        with self._in_use() as handle:
            try:
                self._change("weft_group_shrink", handle, held, float(grace), byref(least), byref(smaller))
            except BaseException:
                library().weft_group_destroy(smaller)
                raise
            return Group(self._client, self._connection, smaller), least.value

    def drop(self, ranks: Sequence[int]) -> "Group":
        """A group of all but `ranks`, without a vote. Only those that stay call this."""
        with self._in_use() as handle:
            return Group(self._client, self._connection, create("weft_group_drop", handle, numbers(ranks), len(ranks)))

    def admit(self, tickets: Sequence[bytes]) -> bytes:
        """Between steps, adds a rank for each Client.draw_ticket(), after the others.

        All ranks call this with the same list. Returns the invitation for Client.accept().
        """
        if not all(isinstance(each, bytes) and len(each) == TICKET_BYTES for each in tickets):
            raise InvalidError(f"expected a list of tickets, each the {TICKET_BYTES} bytes from draw_ticket()")
        self._await_unfinished()
        with self._in_use() as handle:
            self._change("weft_group_admit", handle, b"".join(tickets), len(tickets))
            invitation = create_string_buffer(library().weft_group_invitation_bytes(handle))
            call("weft_group_invitation", handle, invitation, len(invitation))
        return invitation.raw

    @property
    def hosts(self) -> list[int]:
        """The host of each rank."""
        with self._in_use() as handle:
            return [library().weft_group_host(handle, rank) for rank in range(self.size)]

    @property
    def former_ranks(self) -> list[int | None]:
        """What each rank was before the last call that made or changed the group. None for a newcomer."""
        with self._in_use() as handle:
            ranks = [library().weft_group_former_rank(handle, rank) for rank in range(self.size)]
        return [rank if rank >= 0 else None for rank in ranks]

    def _change(self, function: str, handle: c_void_p, *arguments: object) -> None:
        if self._is_changing:
            raise InvalidError("another thread is in a step or a vote of this group")
        try:
            self._is_changing = True
            call_interruptibly(function, handle, *arguments)
        except AbortedError:
            self._sweep()
            raise
        finally:
            self._is_changing = False
            self._read_place(handle)

    def _sweep(self) -> None:
        """Releases requests that were dropped unwaited. A call that is refused for one has then given its error."""
        for request in list(self._unfinished):
            request.done()
        self._sweep_at = max(MOST_REQUESTS, 2 * len(self._unfinished))

    def _await_unfinished(self) -> None:
        for request in list(self._unfinished):
            request.done(timeout=None)

    def _read_place(self, handle: c_void_p) -> None:
        self.rank: int = library().weft_group_rank(handle)
        self.size: int = library().weft_group_size(handle)

    def set_weight(self, weight: int) -> None:
        """Sets its share of a contended link, from 1 to 256. Groups start at 16; files have 1."""
        with self._in_use() as handle:
            call("weft_group_set_weight", handle, number(weight))

    def set_timeout(self, seconds: float) -> None:
        """Replaces the timeout given to join(), for operations that are started afterwards."""
        with self._in_use() as handle:
            call("weft_group_set_timeout", handle, float(seconds))

    def abort(self, reason: str = "") -> None:
        """Fails the group on every rank with AbortedError, quoting `reason`."""
        with self._in_use_unless_closed() as handle:
            if handle is not None:
                library().weft_group_abort(handle, reason.encode(errors="replace") or None)

    def close(self) -> None:
        """Leaves. This aborts the group if a send or collective of this rank is unfinished, but not for a receive."""
        with self._in_use_unless_closed() as handle:
            self._handle = None
            harmless = (each.done() or each in self._receives for each in list(self._unfinished))
            if handle is not None and (self._is_changing or not all(harmless)):
                library().weft_group_abort(handle, b"it closed the group with operations unfinished")
                self._await_unfinished()
        # A process that ends before it has left counts as dead. But a signal handler cannot wait for
        # the call that it has interrupted.
        if threading.get_ident() not in list(self._callers.values()):
            deadline = time.monotonic() + _LONGEST_PARTING_SECONDS
            while self._connection is not None and time.monotonic() < deadline:
                time.sleep(0.001)
        if handle is not None and self._connection is None:
            self._await_unfinished()  # Leaving has withdrawn them.

    def __enter__(self) -> "Group":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, Exception):
            self.abort(f"it raised {error!r}")
        self.close()

    @contextlib.contextmanager
    def _in_use_unless_closed(self) -> Iterator[c_void_p | None]:
        """Keeps the handle valid, whichever thread or signal handler closes the group meanwhile."""
        self._client._check_process()
        caller = object()
        try:
            self._callers[caller] = threading.get_ident()
            yield self._handle
        finally:
            self._callers.pop(caller, None)
            if self._handle is None and not self._callers:
                self._destroy()

    @contextlib.contextmanager
    def _in_use(self) -> Iterator[c_void_p]:
        with self._in_use_unless_closed() as handle:
            if handle is None:
                raise InvalidError("the group has been closed")
            yield handle

    def _destroy(self) -> None:
        try:
            handle = self._undestroyed.pop()
        except IndexError:  # Another caller has come first.
            return
        library().weft_group_destroy(handle)
        self._starting.clear()
        self._connection = None
        self._client._groups.discard(self)

    def _parts_of(self, array: Array, counts: Counts | None) -> list[int]:
        if counts is not None:
            return checked_counts(counts, self.size)
        elements_of(array, parts=self.size)  # Refuses an array that cannot be split evenly.
        return [array.size // self.size] * self.size

    def _gather(self, described: Call, array: Array, out: Array | None, counts: Counts | None) -> Request[Array]:
        source = as_input(array)
        counts = None if counts is None else checked_counts(counts, self.size)
        output = _output_for(source, out, (self.size, *source.shape) if counts is None else (sum(counts),))
        return self._start(described, output, source, output, None, counts or [source.size] * self.size)

    def _start(
        self,
        described: Call,
        result: Result,
        source: Array | None,
        target: Array | None,
        source_counts: Counts | None = None,
        target_counts: Counts | None = None,
    ) -> Request[Result]:
        arrays = [each for each in (source, target) if each is not None]
        if source is not None:
            described.set_inputs([source], source_counts)
        if target is not None:
            described.set_outputs([target], target_counts)
        with self._in_use() as handle:
            if arrays:
                described.type = self._type_of(arrays[0])
            if len(self._unfinished) >= self._sweep_at:
                self._sweep()
            self._starting[id(arrays)] = arrays
            status = library().weft_start(handle, byref(described), byref(started := c_void_p()))
            if status != OK:
                del self._starting[id(arrays)]
                error = last_error(status)
                if isinstance(error, AbortedError):
                    self._sweep()
                raise error
            in_use = arrays, self, self._connection
            request = CallRequest(started, lambda: result, in_use, self._unfinished, self._connection, target)
            if described.kind == Kind.RECEIVE:
                self._receives.add(request)
            del self._starting[id(arrays)]
            return request

    def _type_of(self, array: Array) -> int:
        _, known = elements_of(array)
        if not isinstance(known, NamedType):
            return known
        code = c_int()
        name = known.name.encode(errors="backslashreplace")
        call("weft_name_type", self._connection, known.base, name, byref(code))
        return code.value
