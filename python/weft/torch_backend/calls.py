"""Operations that are checked first and started later, once the client has room for them."""

import collections
import threading
import time
from typing import Callable, Iterable

from .. import AbortedError, Error, Group, InvalidError, Request
from .._library import MOST_REQUESTS

# A daemon gives up on a late rank after nine tenths of a group's timeout, so that the error which
# names the rank comes first. PyTorch's users expect to be given all of theirs.
SHARE_OF_TIMEOUT_GRANTED = 0.9

# The rest of a client's requests are for joining, for questions, and for groups' opening barriers.
_MOST_IN_FLIGHT = MOST_REQUESTS - 64

# Beyond this, only a queue with nothing in flight may start a call. Otherwise one queue could take
# all the room while its peers wait for a call in another.
_MOST_IN_FLIGHT_FOR_BUSY_QUEUES = MOST_REQUESTS // 2


class Queue:
    """Calls that must start in order: a group's collectives, or its messages to or from one peer."""

    def __init__(self, peer: int | None) -> None:
        self.peer = peer
        self.waiting: collections.deque[Call] = collections.deque()
        self.in_flight: set[Call] = set()
        self.failure: Error | None = None


class Room:
    """Shares out one client's requests."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._is_starting = False
        self._in_flight: set[Call] = set()
        self._queues_waiting: dict[Queue, None] = {}  # In the order in which they began to wait.

    def start(self, calls: Iterable["Call"]) -> None:
        with self._lock:
            if self._is_starting:
                raise AbortedError("a signal handler began an operation in the middle of another")
            for call in calls:
                self._queues_waiting[call.queue] = None
                call.queue.waiting.append(call)
            self.start_what_fits()

    def start_what_fits(self) -> None:
        if not self._queues_waiting:
            return
        with self._lock:
            try:
                self._is_starting = True
                for queue in list(self._queues_waiting):
                    self._start_from(queue)
            finally:
                self._is_starting = False

    def release(self, call: "Call") -> None:
        self._in_flight.discard(call)
        call.queue.in_flight.discard(call)

    def _start_from(self, queue: Queue) -> None:
        while queue.waiting and self._has_room_for(queue):
            call = queue.waiting[0]
            self._in_flight.add(call)
            queue.in_flight.add(call)
            call.begin()
            queue.waiting.popleft()
        if not queue.waiting:
            del self._queues_waiting[queue]

    def _has_room_for(self, queue: Queue) -> bool:
        if queue.waiting[0].channel.is_closed:
            return True  # It will only fail.
        if not queue.in_flight:
            return len(self._in_flight) < _MOST_IN_FLIGHT
        # No more than it leaves for the others.
        return len(queue.in_flight) < _MOST_IN_FLIGHT_FOR_BUSY_QUEUES - len(self._in_flight)


class Channel:
    """A Weft group whose operations, having checked their arguments, return a Call unstarted."""

    allreduce = Group.allreduce
    reduce_scatter = Group.reduce_scatter
    allgather = Group.allgather
    broadcast = Group.broadcast
    alltoall = Group.alltoall
    barrier = Group.barrier
    send = Group.send
    receive = Group.receive

    def __init__(self, group: Group, room: Room, timeout: float) -> None:
        self.group = group
        self.room = room
        self.rank, self.size = group.rank, group.size
        self.timeout = timeout
        self.is_closed = False
        #: Why the group is aborted, if this process knows a better reason than the abort gives.
        self.cause: Error | None = None
        self._queues: dict[tuple[str, int] | None, Queue] = {}

    def peers_awaited(self) -> set[int]:
        queues = list(self._queues.values())
        return {queue.peer for queue in queues if queue.in_flight and queue.peer is not None}

    def explain(self, error: Error) -> Error:
        return self.cause if self.cause and isinstance(error, AbortedError) else error

    def close(self) -> None:
        self.is_closed = True
        self.group.close()
        for queue in list(self._queues.values()):
            for call in list(queue.in_flight):
                self.room.release(call)

    def _start(self, function: str, finish: Callable, *arguments) -> "Call":
        rank = arguments[-1] if function in ("weft_send", "weft_receive", "weft_broadcast") else 0
        if not 0 <= rank < self.size:
            raise InvalidError(f"there is no rank {rank} in a group of {self.size}")
        key = (function, rank) if function in ("weft_send", "weft_receive") else None
        queue = self._queues.get(key) or self._queues.setdefault(key, Queue(key and rank))
        return Call(self, queue, lambda: self.group._start(function, finish, *arguments))


class Call:
    """Stands for a request that may not have been started yet."""

    def __init__(self, channel: Channel, queue: Queue, make_request: Callable[[], Request]) -> None:
        self.channel = channel
        self.queue = queue
        self.timeout = channel.timeout
        self._make_request = make_request
        self._outcome: Request | Error | None = None

    def start(self) -> "Call":
        self.channel.room.start([self])
        return self

    def begin(self) -> None:
        """Only for the room, which lets one thread in at a time."""
        if self._outcome is not None:
            return
        group = self.channel.group
        try:
            group.set_timeout(self.timeout / SHARE_OF_TIMEOUT_GRANTED)
            self._outcome = self._make_request()
            group.set_timeout(self.channel.timeout / SHARE_OF_TIMEOUT_GRANTED)
        except BaseException as error:
            # The other ranks have started theirs, which would meet this rank's next call instead.
            is_failure = isinstance(error, Error) and not isinstance(error, InvalidError)
            failure = error if is_failure else AbortedError(f"it could not be started: {error!r}")
            self._outcome = self._outcome or failure
            group.abort(f"it could not start an operation: {error!r}")
            if not isinstance(error, Exception):
                raise

    def done(self, seconds: float = 0) -> bool:
        self.channel.room.start_what_fits()
        if self._outcome is None:
            time.sleep(seconds)
            return False
        if isinstance(self._outcome, Request) and not self._outcome.done(seconds):
            return False
        self.channel.room.release(self)
        return True

    def wait(self):
        while not self.done(0.002):
            pass
        try:
            # After a mismatch the ranks are out of step, so that a later success means nothing.
            if self.queue.failure is not None:
                raise self.queue.failure
            if isinstance(self._outcome, Error):
                raise self._outcome
            return self._outcome.wait()
        except Error as error:
            if self.queue.peer is None:
                self.queue.failure = error
            raise self.channel.explain(error) from None
