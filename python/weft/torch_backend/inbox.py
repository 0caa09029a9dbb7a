"""Receives, from their posting until they are started."""

import collections
import threading
import time
from typing import Callable, cast

from .. import AbortedError, Error, InvalidError, PeerLostError, TimedOutError
from .._arrays import Array
from .calls import Call, Channel, Queue
from .latch import Latch


class Inbox:
    """Matches a group's receives with sends in the order in which they were posted, as MPI does.

    A receive may be posted long before its send, and its timeout runs only from when the script asks
    how it went. So it is started then, or when the daemon knows of a send for it.

    Weft receives only from a named rank. So a receive from any rank always waits here for a send,
    and those after it wait behind it, or they could take that send away. They lose nothing by that:
    any send that would have ended one of them ends the first instead.
    """

    def __init__(self, channel: Channel, attend_to: Callable[["Inbox"], None]) -> None:
        self.channel = channel
        channel.has_inbox = True
        self._attend_to = attend_to
        self._unmatched: list[Receive] = []
        self._started: collections.Counter[int] = collections.Counter()  # By sender.
        self._queues: dict[int, Queue] = {}
        self._lock = threading.RLock()

    def receive(self, array: Array, sender: int | None) -> "Receive":
        self.channel.receive(array, sender or 0)  # Only to check it.
        receive = Receive(self, array, sender)
        with self._lock:
            self._unmatched.append(receive)
        self._attend_to(self)
        return receive

    def hasten(self, receive: "Receive") -> None:
        """Starts it if that can be done, with those from the same rank that were posted earlier."""
        with self._lock:
            if receive not in self._unmatched:
                return
            due = self._unmatched[: self._unmatched.index(receive) + 1]
            is_held_back = any(each.sender is None for each in due)
            for each in due:
                if each.sender == receive.sender:
                    each.timeout, each.deadline = receive.timeout, receive.deadline
                    if not is_held_back:
                        self._start(each, cast(int, each.sender))

    def match(self) -> bool:
        """Starts the receives for which a send waits. Returns whether others remain."""
        unwanted: set[int] = set()
        while self._unmatched:
            with self._lock:
                started = self._started.copy()
                unbegun = {sender for sender, queue in self._queues.items() if queue.waiting}
            try:
                sender = self.channel.group.find_sender()
            except Error as error:
                self._fail_all(error)
                break
            if sender is None or sender in unwanted:
                break
            with self._lock:
                # The daemon knew nothing of a receive that began after the question.
                is_taken = sender in unbegun or self._started[sender] != started[sender]
                if is_taken or not self._start_first_for(sender):
                    unwanted.add(sender)
        return bool(self._unmatched)

    def withdraw(self, receive: "Receive", error: Error) -> None:
        with self._lock:
            if receive in self._unmatched:
                self._unmatched.remove(receive)
                if self._may_yet_be_sent_to(receive, error):  # The next would be given its message.
                    self.channel.group.abort(str(error))
                receive.settle(error)
                self._hasten_those_asked_for()

    def _may_yet_be_sent_to(self, receive: "Receive", error: Error) -> bool:
        # The group has failed, or all others have left and this rank's last calls may still end well.
        if isinstance(error, PeerLostError):
            return receive.sender == self.channel.rank
        return receive.sender is not None

    def _start_first_for(self, sender: int) -> bool:
        for receive in self._unmatched:
            if receive.sender in (None, sender):
                held_others_back = receive.sender is None
                self._start(receive, sender)
                if held_others_back:
                    self._hasten_those_asked_for()
                return True
        return False

    def _hasten_those_asked_for(self) -> None:
        for receive in [each for each in self._unmatched if each.timeout is not None]:
            self.hasten(receive)

    def _start(self, receive: "Receive", sender: int) -> None:
        call = self.channel.receive(receive.array, sender)
        call.timeout = receive.timeout or call.timeout
        try:
            receive.sender = sender
            self._unmatched.remove(receive)
            self._started[sender] += 1
            self._queues[sender] = call.queue
            receive.settle(call.start())
        except BaseException as error:
            self.channel.group.abort(f"it raised {error!r}")
            receive.settle(AbortedError(f"it could not be started: {error!r}"))
            raise

    def _fail_all(self, error: Error) -> None:
        if isinstance(error, InvalidError):
            error = AbortedError("the process group has been destroyed")
        with self._lock:
            for receive in self._unmatched[::-1]:
                self.withdraw(receive, self.channel.explain(error))


class Receive:
    """Stands for a call that may not have been made yet."""

    def __init__(self, inbox: Inbox, array: Array, sender: int | None) -> None:
        self.array = array
        self.sender = sender
        self.timeout: float | None = None  # Until the script asks.
        self.deadline: float | None = None
        self._inbox = inbox
        self._outcome: Call | Error | None = None
        self._settled = Latch()

    @property
    def is_matched(self) -> bool:
        return isinstance(self._outcome, Call)

    def ask(self, seconds: float) -> None:
        """The script would like the outcome, and is ready to wait at least this long."""
        if self._outcome is None and (self.timeout is None or seconds > 0):
            self.timeout = max(seconds, self._inbox.channel.timeout)
            self.deadline = time.monotonic() + self.timeout
            self._inbox.hasten(self)
        if isinstance(self._outcome, Call):
            self._outcome.extend_timeout(seconds)

    def settle(self, outcome: Call | Error) -> None:
        self._outcome = outcome
        self._settled.set()

    def done(self, seconds: float) -> bool:
        if not self._settled.wait(seconds):
            channel = self._inbox.channel
            if channel.is_closed:
                self._inbox.withdraw(self, AbortedError("the process group has been destroyed"))
            elif self.deadline is not None and time.monotonic() > self.deadline:
                error = TimedOutError(f"no rank has sent anything to rank {channel.rank}")
                self._inbox.withdraw(self, error)
            return False
        return isinstance(self._outcome, Error) or cast(Call, self._outcome).done(seconds)

    def wait(self) -> None:
        """Only once it is done."""
        if isinstance(self._outcome, Error):
            raise self._outcome
        cast(Call, self._outcome).wait()
