"""Collectives that take several steps.

Each is a generator that starts calls, and yields one when it cannot go on until that has ended.
A group's finisher runs them one at a time, so all ranks start the same calls in the same order.
"""

import collections
from typing import Callable, Iterator

import numpy
import torch
from torch import Tensor

from .. import MismatchError
from .._arrays import Array
from .calls import Call, Channel
from .tensors import fill, view_of

# A quarter of the requests that a client may have. The rest are left to the application.
MOST_MESSAGES_IN_FLIGHT = 256


def exchange(
    channel: Channel, roll_call: Call, sent: dict[int, Array], received: dict[int, Array]
) -> Iterator[Call]:
    """Sends to and receives from any number of ranks, a window of messages at a time.

    Every rank goes through its peers by their distance from it, so a send and its receive have the
    same distance. The unfinished message of least distance is therefore inside the window at both
    of its ends, and the exchange cannot deadlock.
    """
    rank, size = channel.rank, channel.size
    messages = [((peer - rank) % size, channel.send, array, peer) for peer, array in sent.items()]
    messages += [
        ((rank - peer) % size, channel.receive, array, peer) for peer, array in received.items()
    ]
    window = collections.deque([roll_call])
    try:
        for distance, prepare, array, peer in sorted(messages, key=lambda message: message[0]):
            if len(window) == MOST_MESSAGES_IN_FLIGHT:
                yield window.popleft()
            if distance != 0:
                window.append(prepare(array, peer).start())
    except Exception as error:
        channel.group.abort(f"it raised {error!r}")
        yield from window  # They may still write to the caller's tensors.
        raise
    yield from window
    if rank in sent:
        fill(received[rank], sent[rank])


def exchange_with_all(
    channel: Channel, roll_call: Call, evenly: Call | None, unevenly: Callable[[], Iterator[Call]]
) -> Iterator[Call]:
    """An all-to-all, as one operation if every rank's parts are equal, and otherwise in messages.

    A rank whose own parts are equal cannot know whether those of the others are, so they vote.
    """
    vote = channel.allreduce(numpy.array([evenly is not None], numpy.uint8), op="min").start()
    yield roll_call
    yield vote
    roll_call.wait()
    if vote.wait()[0]:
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
    total = torch.sparse_coo_tensor(indices.t(), values, own.shape, check_invariants=True)
    # This is not the caller's thread, and is not in its modes.
    with torch.inference_mode(output.is_inference()), torch.no_grad():
        output.copy_(total.coalesce())
