"""monitored_barrier: a barrier in which rank 0 names the ranks that did not come.

Its errors begin with Gloo's words, since scripts and PyTorch's own tests look for them.
"""

import time

import numpy

from .. import Error, TimedOutError
from .calls import Call, Channel
from .steps import MOST_MESSAGES_IN_FLIGHT

_GLANCE_SECONDS = 0.01


def monitored_barrier(channel: Channel, timeout: float, names_all: bool) -> None:
    """`channel` serves this barrier alone, and its own timeout is longer than `timeout`."""
    with channel.group:
        if channel.rank == 0:
            _await_all_ranks(channel, timeout, names_all)
            channel.barrier().start().wait()
            return
        try:
            channel.send(numpy.empty(0), 0).start().wait()
            channel.barrier().start().wait()
        except Error as error:
            raise type(error)(
                f"Rank {channel.rank} successfully reached monitoredBarrier, but received errors "
                f"while waiting for send/recv from rank 0: {error}"
            ) from None


def _await_all_ranks(channel: Channel, timeout: float, names_all: bool) -> None:
    if timeout <= 0 and channel.size > 1:
        raise TimedOutError("Rank 0 timed out in monitoredBarrier after 0 ms")
    deadline = time.monotonic() + timeout
    unasked = list(range(channel.size - 1, 0, -1))
    awaited: dict[int, Call] = {}
    while awaited or unasked:
        while unasked and len(awaited) < MOST_MESSAGES_IN_FLIGHT:
            rank = unasked.pop()
            awaited[rank] = channel.receive(numpy.empty(0), rank).start()
        # The latest is the least likely to be one of those that are missing.
        next(reversed(awaited.values())).done(_GLANCE_SECONDS)
        for rank in [rank for rank, call in awaited.items() if call.done()]:
            awaited.pop(rank).wait()
        if awaited and time.monotonic() > deadline:
            named = f"Ranks {', '.join(map(str, awaited))}" if names_all else f"Rank {min(awaited)}"
            rest = f", and {len(unasked)} more were not asked" if unasked else ""
            raise TimedOutError(
                f"{named} failed to pass monitoredBarrier in {1000 * timeout:.0f} ms{rest}"
            )
