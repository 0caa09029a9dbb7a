"""Operations in flight."""

import math
import os
import threading
import time
import weakref
from ctypes import c_void_p
from typing import Callable, Generic, TypeVar

from ._errors import OK, PENDING, Error, InvalidError, StillPendingError
from ._library import last_error, library

Result = TypeVar("Result")

# Python runs signal handlers only between calls, so Ctrl-C must not wait on a long one.
LONGEST_CALL_SECONDS = 0.1


def check_process(owner: int) -> None:
    if owner != os.getpid():
        raise InvalidError("a connection does not survive fork(); connect again in the child")


def when_collected(owner: object, release: Callable[..., object], *arguments: object) -> None:
    process = os.getpid()

    def release_unless_forked() -> None:
        if os.getpid() == process:
            release(*arguments)

    # At exit, other threads and handlers may still be using the memory.
    weakref.finalize(owner, release_unless_forked).atexit = False  # type: ignore[misc]


class Request(Generic[Result]):
    """An operation in flight. Leave its arrays alone until it has ended."""

    def __init__(
        self,
        handle: c_void_p | None,
        finish: Callable[[], Result],
        in_use: object,
        unfinished: set["Request"],
    ) -> None:
        self._handle = [] if handle is None else [handle]  # Empty while the library has none.
        self._finish = finish
        self._in_use = in_use
        self._process = os.getpid()
        self._lock = threading.RLock()  # A signal handler may wait for it too, or close its group.
        self._status: list[int] = []  # Empty while it is pending.
        self._ended = False
        self._error: Error | None = None
        self._result: Result

        # Being listed there keeps the arrays alive, even if the caller drops the request.
        self._unfinished = unfinished
        unfinished.add(self)

    def wait(self, timeout: float | None = None) -> Result:
        """Sleeps until the operation ends, and returns its output or raises its error.

        Raises StillPendingError after `timeout` seconds. May be called again, and from any thread.
        """
        if not self._await_end(timeout, "weft_wait"):
            raise StillPendingError(f"the operation has not ended after {timeout} s, and goes on")
        if self._error is not None:
            self._note_failure_seen()
            raise self._error
        return self._result

    def done(self, timeout: float | None = 0) -> bool:
        """Whether the operation has ended, well or badly, after at most `timeout` seconds."""
        return self._await_end(timeout, "weft_reap")  # It shows no error.

    def _await_end(self, timeout: float | None, function: str) -> bool:
        check_process(self._process)
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while not self._ended:
            seconds = min(max(0, deadline - time.monotonic()), LONGEST_CALL_SECONDS)
            self._advance_unless_busy(seconds, function)
            if time.monotonic() >= deadline:
                break
        return self._ended

    def _note_failure(self, error: Error) -> None:
        """The library has given it, and wait() has yet to."""

    def _note_failure_seen(self) -> None:
        """wait() is about to raise it."""

    def _hold_timeout(self, is_held: bool) -> None:
        with self._lock:
            if not self._status:
                library().weft_hold_timeout(self._handle[0], is_held)

    # A signal handler can run, and raise, after any call. So a call whose result must not be lost is
    # made by map() inside a list's extend(), which run no Python until the result is stored.

    def _is_under_way(self) -> bool:
        """Unlike done(), it leaves the output alone. Also true while another thread waits for it."""
        locked: list[bool] = []
        try:
            locked.extend(map(self._lock.acquire, [False]))
            if self._status:
                return False
            return locked != [True] or PENDING in map(library().weft_peek, self._handle)
        finally:
            if locked == [True]:
                self._lock.release()

    def _advance_unless_busy(self, seconds: float, function: str = "weft_wait") -> None:
        locked: list[bool] = []
        try:
            locked.extend(map(self._lock.acquire, [True], [seconds]))
            if locked == [True]:
                self._advance(seconds, function)
        finally:
            if locked == [True]:
                self._lock.release()

    def _advance(self, seconds: float, function: str) -> None:
        if not self._status:
            statuses = map(getattr(library(), function), self._handle, [seconds])
            self._status.extend(filter(PENDING.__ne__, statuses))
        if not self._status or self._ended:
            return
        self._handle.clear()
        if self._status == [OK]:
            self._result = self._finish()
        else:
            self._error = last_error(self._status[0])
            self._note_failure(self._error)
        self._ended = True
        self._in_use = None
        self._unfinished.discard(self)
