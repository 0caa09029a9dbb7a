"""Receiving from any rank."""

import collections
import threading
import time

from .. import Error, Group, Request, TimedOutError
from .._arrays import Array


class Inbox:
    """Matches a group's receives with sends in the order in which they were asked for, as MPI does.

    Weft receives only from a named rank. So a receive from any rank waits here until the daemon
    knows of a send, and those after it wait behind it, or they could take that send away. They lose
    nothing by that: any send that would have ended one of them ends the first instead.
    """

    def __init__(self, group: Group) -> None:
        self.group = group
        self._unmatched: collections.deque[Receive] = collections.deque()
        self._lock = threading.Lock()

    def receive(self, array: Array, sender: int | None, timeout: float) -> "Receive | Request":
        with self._lock:
            if sender is not None and not self._unmatched:
                return self.group.receive(array, sender)
            receive = Receive(self, array, sender, timeout)
            self._unmatched.append(receive)
            return receive

    def match_if_first(self, receive: "Receive") -> None:
        with self._lock:
            if self._unmatched[0] is receive:
                while self._unmatched and self._unmatched[0].try_to_start(self.group):
                    self._unmatched.popleft()


class Receive:
    """Stands for a request that may not have been started yet."""

    def __init__(self, inbox: Inbox, array: Array, sender: int | None, timeout: float) -> None:
        self.sender = sender
        self._inbox = inbox
        self._array = array
        self._deadline = time.monotonic() + timeout
        self._outcome: Request | Error | None = None

    def try_to_start(self, group: Group) -> bool:
        """Returns whether it has started or failed."""
        try:
            if self.sender is None:
                self.sender = group.find_sender()
            if self.sender is not None:
                self._outcome = group.receive(self._array, self.sender)
            elif time.monotonic() > self._deadline:
                raise TimedOutError(f"no rank has sent anything to rank {group.rank}")
        except Error as error:
            self._outcome = error
        return self._outcome is not None

    def done(self, seconds: float) -> bool:
        if self._outcome is None:
            self._inbox.match_if_first(self)
        if self._outcome is None:
            time.sleep(seconds)
            return False
        return isinstance(self._outcome, Error) or self._outcome.done(seconds)

    def wait(self) -> None:
        """Only once it is done."""
        if isinstance(self._outcome, Error):
            raise self._outcome
        self._outcome.wait()
