"""Collectives that take several steps.

Each is a generator that starts calls, and yields one when it cannot go on until that has ended.
A group's finisher runs them one at a time, so all ranks start the same calls in the same order.
"""

import collections
import contextlib
import time
from typing import Callable, Iterator

import numpy
import torch
from torch import Tensor

from .. import Error, MismatchError
from .._arrays import Array
from .calls import Call, Channel
from .tensors import fill, view_of

# A quarter of the requests that a client may have. The rest are left to the application.
MOST_MESSAGES_IN_FLIGHT = 256

_LONGEST_VOTING_PERIOD_SECONDS = 0.25


class Pause:
    """Stands for a call, but counts as done when its time has come."""

    def __init__(self, call: Call, until: float) -> None:
        self._call = call
        self._until = until

    def done(self, seconds: float = 0) -> bool:
        return self._call.done(seconds) or time.monotonic() >= self._until

    def wait(self) -> None:
        pass


Steps = Iterator[Call | Pause]


class Front:
    """How far the ranks have come in an exchange: the least distance of an unfinished message.

    A message far beyond it may lie outside its peer's window, and nothing that advances meanwhile
    counts as its progress. So its timeout is held until the votes show that the front is near. That
    of the message at the front always runs.
    """

    def __init__(self, channel: Channel) -> None:
        #: Of this rank's messages alone. The size of the group once they have all ended.
        self.own = 1
        self._size = channel.size
        # Every window covers so many distances, since each has a send and a receive at most.
        self._reach = MOST_MESSAGES_IN_FLIGHT // 2
        self._of_all = 1
        self._held: collections.deque[tuple[int, Call]] = collections.deque()

    def start(self, distance: int, call: Call) -> Call:
        if distance >= self._of_all + self._reach:
            call.hold_timeout()
            self._held.append((distance, call))
        return call.start()

    def ballot(self) -> Array:
        return numpy.array([self.own], numpy.int32)

    def count(self, vote: Call) -> bool:
        """Only once the vote has ended. Returns whether the messages of every rank have."""
        least = int(vote.wait()[0])
        self._of_all = least
        while self._held and self._held[0][0] < least + self._reach:
            self._held.popleft()[1].end_hold()
        return least == self._size


def exchange(
    channel: Channel,
    roll_call: Call,
    sent: dict[int, Array],
    received: dict[int, Array],
    in_place: bool = False,
) -> Steps:
    """Sends to and receives from any number of ranks. What is sent is intact after an error.

    `in_place` says that the two may share memory.
    """
    yield from _await_all_ranks(roll_call)
    arrived = dict(received)
    if in_place:
        arrived = {peer: numpy.empty(part.shape, part.dtype) for peer, part in received.items()}
    front = Front(channel)
    yield from _end_together(channel, front, _pass_messages(channel, front, sent, arrived))
    if channel.rank in sent:
        fill(arrived[channel.rank], sent[channel.rank])
    for peer, part in received.items():
        fill(part, arrived[peer])


def _await_all_ranks(roll_call: Call) -> Iterator[Call]:
    """Some may still be in the collective before, whose progress counts for the roll call alone."""
    yield roll_call
    roll_call.wait()


def _pass_messages(
    channel: Channel, front: Front, sent: dict[int, Array], received: dict[int, Array]
) -> Iterator[Call]:
    """With the other ranks, a window at a time. Raises if any has failed, once all have ended.

    Every rank goes through its peers by their distance from it, so a send and its receive have the
    same distance. The unfinished message of least distance is therefore inside the window at both
    of its ends, and the exchange cannot deadlock.
    """
    rank, size = channel.rank, channel.size
    messages: list[tuple[int, Callable[[Array, int], Call], Array, int]] = [
        ((peer - rank) % size, channel.send, array, peer) for peer, array in sent.items()
    ]
    messages += [
        ((rank - peer) % size, channel.receive, array, peer) for peer, array in received.items()
    ]
    window: collections.deque[tuple[int, Call]] = collections.deque()
    try:
        for distance, prepare, array, peer in sorted(messages, key=lambda message: message[0]):
            if len(window) == MOST_MESSAGES_IN_FLIGHT:
                front.own, first = window[0]
                yield first
                window.popleft()
                first.wait()
            if distance != 0:
                window.append((distance, front.start(distance, prepare(array, peer))))
    except Exception as error:
        channel.group.abort(f"it raised {error!r}")
        yield from (call for _, call in window)  # They may still write to the caller's tensors.
        raise
    for distance, call in window:
        front.own = distance
        yield call
    for _, call in window:
        call.wait()
    front.own = size


def _end_together(channel: Channel, front: Front, calls: Iterator[Call]) -> Steps:
    """Ends when the calls of every rank have.

    A rank that went on alone would time out in its next collective, for which the others' messages
    are no progress. So all vote on how far they are, until all are done. A rank that is not still
    votes several times in a timeout, and its messages time out if they stall.
    """
    period = min(channel.timeout / 8, _LONGEST_VOTING_PERIOD_SECONDS)

    def cast() -> Call:
        vote = channel.allreduce(front.ballot(), op="min")
        vote.timeout += 2 * period  # The others' votes may come this long after their calls.
        return vote.start()

    vote, due = None, time.monotonic() + period
    try:
        for call in calls:
            while not call.done():
                if time.monotonic() >= due:
                    due = time.monotonic() + period
                    if vote is None:
                        vote = cast()
                    elif vote.done():
                        with contextlib.suppress(Error):  # The messages fail with their group.
                            front.count(vote)
                        vote = cast()
                yield Pause(call, due)
            yield call
    except Exception:
        if vote is not None:
            yield vote  # Or it would keep its room.
        raise
    vote = vote or cast()
    yield vote
    while not front.count(vote):
        vote = cast()
        yield vote


def exchange_with_all(
    channel: Channel, roll_call: Call, evenly: Call | None, unevenly: Callable[[], Steps]
) -> Steps:
    """An all-to-all, as one operation if every rank's parts are equal, and otherwise in messages.

    A rank whose own parts are equal cannot know whether those of the others are, so they vote.
    """
    yield from _await_all_ranks(roll_call)
    vote = channel.allreduce(numpy.array([evenly is not None], numpy.uint8), op="min").start()
    yield vote
    if vote.wait()[0] and evenly is not None:
        yield evenly.start()
    else:
        yield from unevenly()


def outline_of(tensor: Tensor) -> Array:
    """What the ranks must know of one another's coalesced sparse tensors before they gather them."""
    return numpy.array([tensor._nnz(), tensor.sparse_dim(), *tensor.shape], numpy.int64)


def sum_sparse(channel: Channel, outlines: Call, own: Tensor, output: Tensor) -> Iterator[Call]:
    """Every rank gathers all entries and adds them up, as Gloo does."""
    yield outlines
    counts, shapes = outlines.wait()[:, 0].tolist(), outlines.wait()[:, 1:]
    if (shapes != shapes[0]).any():
        raise MismatchError("the ranks' sparse tensors differ in shape or in sparse dimensions")

    entries = []
    for part in own._indices().t(), own._values():
        padded = part.new_zeros(max(counts), *part.shape[1:])
        padded[: len(part)] = part
        gathered = part.new_empty(channel.size, *padded.shape)
        call = channel.allgather(view_of(padded), view_of(gathered)).start()
        yield call
        call.wait()
        entries.append(torch.cat([row[:count] for row, count in zip(gathered, counts)]))

    indices, values = entries
    if values.is_floating_point() or values.is_complex():  # Coalescing rounds once for each rank.
        values = values.to(torch.promote_types(values.dtype, torch.float64))
    total = torch.sparse_coo_tensor(indices.t(), values, own.shape, check_invariants=True)
    # This is not the caller's thread, and is not in its modes.
    with torch.inference_mode(output.is_inference()), torch.no_grad():
        output.copy_(total.coalesce().to(own.dtype))
