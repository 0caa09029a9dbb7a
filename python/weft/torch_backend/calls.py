"""Operations that are checked first and started later, once the client has room for them."""

import collections
import enum
import math
import threading
import time
from typing import Callable, Concatenate, Iterable, ParamSpec, cast

import numpy

from .. import AbortedError, Error, Group, InvalidError, Request, UnavailableError
from .._library import MOST_REQUESTS, SHARED_BYTES

# The rest of a client's requests are for joining, for questions, and for groups' opening barriers.
_MOST_IN_FLIGHT = MOST_REQUESTS - 64

# A send may keep its request until the peer's receive starts, and so the other way round. If one kind
# of call could take all requests on both ranks, nothing would end.
_KEPT_FOR_EACH_KIND = 16

# The messages that have started may all wait for one that has not. So as many sends again, and as
# many receives, are kept for those whose peers are known to wait for them.
_KEPT_FOR_AWAITED = 16
_MOST_IN_FLIGHT_FOR_ANY_KIND = _MOST_IN_FLIGHT - 2 * _KEPT_FOR_EACH_KIND - 2 * _KEPT_FOR_AWAITED

# The daemon is asked which those are, about so many queues in each round.
_ROUND_SECONDS = 0.01
_QUESTIONS_IN_A_ROUND = 32
_ANNOUNCEMENT_SECONDS = 1

# Beyond these, only a queue with nothing in flight may start a call. Otherwise one queue could take
# all the room while its peers wait for a call in another.
_MOST_IN_FLIGHT_FOR_BUSY_QUEUES = MOST_REQUESTS // 2
_MOST_BYTES_FOR_BUSY_QUEUES = SHARED_BYTES // 2

# A tenant's ranks on a host share the requests of eight clients, so a process's connections keep to
# that number together. But each queue may always have twice the 16 calls that a daemon runs at once.
_FEWEST_IN_FLIGHT_FOR_A_BUSY_QUEUE = 32

# Only the library knows whether a call fits in the gaps that others have left. While calls need less
# than this in all, they leave a gap, and a refusal has another cause.
_BYTES_THAT_ALWAYS_FIT = SHARED_BYTES // 4
_RETRY_SECONDS = 0.05

# All requests together take a sixteenth of the memory with calls that are smaller.
_FEWEST_BYTES_COUNTED = SHARED_BYTES // MOST_REQUESTS // 16

# A reduction's workspace, in sizes of its input.
_WORKSPACES = {"weft_allreduce": 3, "weft_reduce_scatter": 3}


class Kind(enum.Enum):
    COLLECTIVE = enum.auto()  # And the messages that are steps of one.
    SEND = enum.auto()
    RECEIVE = enum.auto()


_KINDS_OF_MESSAGES = {"weft_send": Kind.SEND, "weft_receive": Kind.RECEIVE}


class Queue:
    """Calls that must start in order: a group's collectives, or its messages to or from one peer."""

    def __init__(self, peer: int | None, kind: Kind, sends: bool) -> None:
        self.peer = peer
        self.kind = kind
        self.sends = sends
        self.last_start = 0.0
        self.next_announcement = 0.0
        self.waiting: collections.deque[Call] = collections.deque()
        self.in_flight: set[Call] = set()
        self.shortest_timeout = math.inf  # Of the calls that have come since none was waiting.
        self._added = 0
        self.failure: Error | None = None
        # Of the sends whose timeouts are held. To ask for one is to ask for all before it.
        self.posted = 0
        self.asked_for = 0
        #: By place, when to act on a question: later if the script waits longer than the timeout.
        self.questions: dict[int, float] = {}

    @property
    def is_stuck(self) -> bool:
        """Whether it has calls, of which the daemon knows none."""
        return bool(self.waiting) and not self.in_flight

    @property
    def is_held_back(self) -> bool:
        """Whether its next call is to wait until an earlier one has ended.

        No timeout runs before its call has started. So it waits only for a call that would time
        out, if they stalled, no later than any of those that wait.
        """
        return self.waiting[0].follows_earlier_calls and any(
            each.timeout <= self.shortest_timeout and each.is_under_way()
            for each in list(self.in_flight)
        )

    def add(self, call: "Call") -> None:
        so_far = self.shortest_timeout if self.waiting else math.inf
        self.shortest_timeout = min(so_far, call.timeout)
        self._added += 1
        call.serial = self._added
        self.waiting.append(call)


class Room:
    """Shares out one client's requests and memory."""

    def __init__(self, rooms_of_process: Callable[[], Iterable["Room"]]) -> None:
        self._rooms_of_process = rooms_of_process
        self._lock = threading.RLock()
        self._is_starting = False
        self._in_flight: set[Call] = set()
        self._in_flight_by_kind: dict[Kind, set[Call]] = {kind: set() for kind in Kind}
        self._large_in_flight: set[Call] = set()
        self._queues_waiting: dict[Queue, None] = {}  # In the order in which they began to wait.
        self._awaited_in_flight: dict[bool, set[Call]] = {True: set(), False: set()}  # By `sends`.
        self._queues_to_ask_about: collections.deque[Queue] = collections.deque()
        self._last_release = 0.0
        self._last_look = 0.0
        self._next_round = 0.0

    def start(self, calls: Iterable["Call"]) -> None:
        with self._lock:
            if self._is_starting:
                raise AbortedError("a signal handler began an operation in the middle of another")
            for call in calls:
                self._queues_waiting[call.queue] = None
                call.queue.add(call)
                call.take_place()
            self.start_what_fits()

    def advance(self) -> None:
        """Called for each of perhaps thousands of calls in turn, so it mostly does nothing."""
        if not self._queues_waiting:
            return
        if time.monotonic() >= self._next_round:
            self._find_awaited()
            self.start_what_fits()
            self._next_round = time.monotonic() + _ROUND_SECONDS
        elif self._last_release >= self._last_look:
            self.start_what_fits()

    def start_what_fits(self) -> None:
        if not self._queues_waiting:
            return
        with self._lock:
            try:
                self._is_starting = True
                self._last_look = time.monotonic()
                for queue in list(self._queues_waiting):
                    self._start_from(queue)
            finally:
                self._is_starting = False

    @property
    def is_full(self) -> bool:
        return len(self._in_flight) >= _MOST_IN_FLIGHT_FOR_ANY_KIND

    def end_holds(self, queue: Queue, last_place: int) -> None:
        with self._lock:
            queue.asked_for = max(queue.asked_for, last_place)
            for call in list(queue.in_flight):
                call.end_hold_if_asked_for()

    def release(self, call: "Call") -> None:
        if call in self._in_flight:
            self._last_release = time.monotonic()
        for calls in self._sets_for(call):
            calls.discard(call)

    def _sets_for(self, call: "Call") -> list[set["Call"]]:
        sets = [self._in_flight, self._in_flight_by_kind[call.queue.kind], call.queue.in_flight]
        if call.is_awaited:
            sets.append(self._awaited_in_flight[call.queue.sends])
        return [*sets, self._large_in_flight] if call.bytes else sets

    def _find_awaited(self) -> None:
        """Without the lock, since each question waits for the daemon."""
        if not self.is_full:
            return
        queues = self._queues_to_ask_about
        if not queues:
            queues.extend(each for each in list(self._queues_waiting) if each.peer is not None)
        for _ in range(_QUESTIONS_IN_A_ROUND):
            try:
                queue = queues.popleft()
            except IndexError:
                return
            with self._lock:
                if not queue.is_stuck:
                    continue
                channel, asked_at = queue.waiting[0].channel, time.monotonic()
            awaited = channel.find_awaited(queue)
            with self._lock:
                # Otherwise the answer may be about a call that has started since.
                if awaited is not None and awaited.is_stuck and awaited.last_start < asked_at:
                    awaited.waiting[0].is_awaited = True

    def _start_from(self, queue: Queue) -> None:
        while queue.waiting and self._has_room_for(queue):
            call = queue.waiting[0]
            may_wait = self._may_wait_for_memory(call)
            for calls in self._sets_for(call):
                calls.add(call)
            if not call.begin(may_wait):
                for calls in self._sets_for(call):
                    calls.discard(call)
                self._release_what_has_ended()
                return
            queue.waiting.popleft()
            queue.last_start = time.monotonic()
        if not queue.waiting:
            del self._queues_waiting[queue]

    def _has_room_for(self, queue: Queue) -> bool:
        call = queue.waiting[0]
        if call.channel.is_closed:
            return True  # It will only fail.
        if call.refusals and time.monotonic() < call.refusals[-1] + _RETRY_SECONDS:
            return False
        if queue.is_held_back:
            return False
        if not queue.in_flight:
            return (
                not self.is_full
                or len(self._in_flight_by_kind[queue.kind]) < _KEPT_FOR_EACH_KIND
                or (call.is_awaited and len(self._awaited_in_flight[queue.sends]) < _KEPT_FOR_AWAITED)
            )
        # No more than it leaves for the others.
        if len(queue.in_flight) >= _MOST_IN_FLIGHT_FOR_BUSY_QUEUES - len(self._in_flight):
            return False
        if len(queue.in_flight) >= _FEWEST_IN_FLIGHT_FOR_A_BUSY_QUEUE:
            in_process = sum(len(room._in_flight) for room in self._rooms_of_process())
            if in_process >= _MOST_IN_FLIGHT_FOR_BUSY_QUEUES:
                return False
        return not call.bytes or self._bytes_with(call) <= _MOST_BYTES_FOR_BUSY_QUEUES

    def _bytes_with(self, call: "Call") -> int:
        return call.bytes + sum(each.bytes for each in list(self._large_in_flight))

    def _may_wait_for_memory(self, call: "Call") -> bool:
        """While others hold some, until none of them has ended for as long as its timeout."""
        if not self._in_flight or self._bytes_with(call) <= _BYTES_THAT_ALWAYS_FIT:
            return False
        if not call.refusals:
            return True
        return time.monotonic() < max(call.refusals[0], self._last_release) + call.timeout

    def _release_what_has_ended(self) -> None:
        """Their work may be in line behind the very call that needs their memory."""
        for queue in {call.queue for call in list(self._large_in_flight)}:
            # To end a call delivers its result, which must not be overwritten by an earlier one's.
            for call in sorted(list(queue.in_flight), key=lambda each: each.serial):
                if call.is_running():
                    break
                self.release(call)


_Arguments = ParamSpec("_Arguments")


def _unstarted(
    method: Callable[Concatenate[Group, _Arguments], Request],
) -> Callable[Concatenate["Channel", _Arguments], "Call"]:
    """A method of Group returns what _start() does, and so a Call once Channel has borrowed it."""
    return cast(Callable, method)


class Channel:
    """A Weft group whose operations, having checked their arguments, return a Call unstarted."""

    allreduce = _unstarted(Group.allreduce)
    reduce_scatter = _unstarted(Group.reduce_scatter)
    allgather = _unstarted(Group.allgather)
    broadcast = _unstarted(Group.broadcast)
    alltoall = _unstarted(Group.alltoall)
    barrier = _unstarted(Group.barrier)
    send = _unstarted(Group.send)
    receive = _unstarted(Group.receive)

    def __init__(self, group: Group, room: Room, timeout: float) -> None:
        self.group = group
        self.room = room
        self.rank, self.size = group.rank, group.size
        self.timeout = timeout
        self.is_closed = False
        #: Whether its messages are the script's own, and not the steps of collectives.
        self.has_inbox = False
        #: Why the group is aborted, if this process knows a better reason than the abort gives.
        self.cause: Error | None = None
        self._queues: dict[tuple[str, int | None] | None, Queue] = {}

    def peers_awaited(self) -> set[int]:
        queues = list(self._queues.values())
        return {queue.peer for queue in queues if queue.in_flight and queue.peer is not None}

    def find_awaited(self, queue: Queue) -> Queue | None:
        """This queue of messages, or another, if the peer waits for its first call."""
        try:
            if not queue.sends:
                return self._queues.get(("weft_receive", self.group.find_sender()))
            if announces := time.monotonic() >= queue.next_announcement:
                queue.next_announcement = time.monotonic() + _ANNOUNCEMENT_SECONDS
            return queue if self.group._offer_send(cast(int, queue.peer), announces) else None
        except InvalidError:
            return None
        except Error:
            return queue  # Its call will soon fail too.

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
        key = (function, rank) if function in _KINDS_OF_MESSAGES else None
        kind = _KINDS_OF_MESSAGES[function] if key and self.has_inbox else Kind.COLLECTIVE
        queue = self._queues.get(key) or self._queues.setdefault(
            key, Queue(key and rank, kind, sends=function == "weft_send")
        )
        call = Call(self, queue, lambda: self.group._start(function, finish, *arguments))
        call.bytes = _bytes_counted_for(function, arguments)
        return call


def _bytes_counted_for(function: str, arguments: tuple) -> int:
    """About how much shared memory a call takes, or 0 if that is too little to matter."""
    sizes = [each.nbytes for each in arguments if isinstance(each, numpy.ndarray)]
    total = sum(sizes) + _WORKSPACES.get(function, 0) * sum(sizes[:1])
    return total if total >= _FEWEST_BYTES_COUNTED else 0


class Call:
    """Stands for a request that may not have been started yet."""

    def __init__(self, channel: Channel, queue: Queue, make_request: Callable[[], Request]) -> None:
        self.channel = channel
        self.queue = queue
        self.timeout = channel.timeout
        self.bytes = 0
        #: Rises in the order in which its queue's calls start.
        self.serial = 0
        #: Whether its peer was found to wait for it, while it had no room.
        self.is_awaited = False
        #: Whether it starts only when those before it in its queue have ended on this rank.
        self.follows_earlier_calls = False
        #: When it was first and last refused memory.
        self.refusals: tuple[float, ...] = ()
        self._make_request = make_request
        self._outcome: Request | Error | None = None
        self._is_held = False
        self._place = 0  # In its queue, if its timeout is held.
        self._has_been_given_a_time = False
        self._extended_until: float | None = None

    def hold_timeout(self) -> None:
        """For a message that has not been started. Its timeout then awaits ask() or end_hold()."""
        self._is_held = True

    def end_hold(self) -> None:
        self.channel.room.end_holds(self.queue, self._place)

    def take_place(self) -> None:
        """Only for the room, so that the sends of several threads are in the daemon's order."""
        if self._is_held:
            self.queue.posted += 1
            self._place = self.queue.posted

    def ask(self, seconds: float) -> None:
        """The script would like the outcome, and is ready to wait at least this long."""
        questions = self.queue.questions
        if self._is_held and (self._place not in questions or seconds > self.timeout):
            questions[self._place] = time.monotonic() + seconds - self.timeout
        self.extend_timeout(seconds)

    def extend_timeout(self, seconds: float) -> None:
        """To that of the first wait(timeout), even if a poll has already set it running."""
        if seconds > 0 and not self._has_been_given_a_time:
            self._has_been_given_a_time = True
            if seconds > self.timeout:
                self._extended_until = time.monotonic() + seconds - self.timeout

    def end_hold_if_asked_for(self) -> None:
        if self._is_held and self._place <= self.queue.asked_for:
            self._is_held = False
            if isinstance(self._outcome, Request):
                self._outcome._hold_timeout(False)

    def start(self) -> "Call":
        self.channel.room.start([self])
        return self

    def begin(self, may_wait: bool) -> bool:
        """Only for the room, which lets one thread in at a time. False if it waits for memory."""
        if self._outcome is not None:
            return True
        group = self.channel.group
        try:
            group.set_timeout(self.timeout)
            self._outcome = self._make_request()
            if self._is_held and self._place > self.queue.asked_for:
                self._outcome._hold_timeout(True)
            group.set_timeout(self.channel.timeout)
        except BaseException as error:
            if may_wait and isinstance(error, UnavailableError) and self._outcome is None:
                self.refusals = (*self.refusals[:1], time.monotonic())
                return False
            # The other ranks have started theirs, which would meet this rank's next call instead.
            is_failure = isinstance(error, Error) and not isinstance(error, InvalidError)
            failure = error if is_failure else AbortedError(f"it could not be started: {error!r}")
            self._outcome = self._outcome or cast(Error, failure)
            group.abort(f"it could not start an operation: {error!r}")
            if not isinstance(error, Exception):
                raise
        return True

    def is_running(self) -> bool:
        """Delivers its result if it has ended."""
        return isinstance(self._outcome, Request) and not self._outcome.done()

    def is_under_way(self) -> bool:
        """Delivers no result, since only the finisher does that in the order of the calls."""
        return isinstance(self._outcome, Request) and self._outcome._is_under_way()

    def done(self, seconds: float = 0) -> bool:
        self.channel.room.advance()
        if self._place:
            self._act_on_questions()
        if self._outcome is None:
            time.sleep(seconds)
            return False
        self._hold_while_extended()
        if isinstance(self._outcome, Request) and not self._outcome.done(seconds):
            return False
        self._is_held = False
        self.queue.questions.pop(self._place, None)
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
            return cast(Request, self._outcome).wait()
        except Error as error:
            if self.queue.peer is None:
                self.queue.failure = error
            raise self.channel.explain(error) from None

    def _hold_while_extended(self) -> None:
        if self._extended_until is None or self._place > self.queue.asked_for:
            return
        if time.monotonic() >= self._extended_until:
            self._extended_until = None
        if isinstance(self._outcome, Request):
            self._outcome._hold_timeout(self._extended_until is not None)

    def _act_on_questions(self) -> None:
        """For the whole queue, since only the first of its calls is ever looked at."""
        queue, now = self.queue, time.monotonic()
        due = [place for place, at in queue.questions.copy().items() if at <= now]
        for place in due:
            queue.questions.pop(place, None)
        # What waits for room has no timeout but those of the calls that take it up.
        if self._is_held and self.channel.room.is_full:
            due.append(self._place)
        if due:
            self.channel.room.end_holds(queue, max(due))
