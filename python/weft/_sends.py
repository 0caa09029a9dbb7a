"""A client's sends of files, kept until their outcomes are known."""

import ctypes
import itertools
import os
import sys
import threading
import weakref
from typing import Generator

from . import _endings
from ._errors import AbortedError, Error
from ._library import GoOn, create, library
from ._request import Request

Transfer = tuple[str, int]  # Its identity and its receiver.


def print_failure(failure: Error) -> None:
    for line in str(failure).splitlines():
        print(f"weft: {line}", file=sys.stderr)


class Sends:
    """Once done() has taken an outcome from the library, only this knows that nobody has seen it."""

    def __init__(self, connection: object) -> None:
        self._connection = weakref.ref(connection)
        self.under_way: set = set()
        self.unseen_failures: dict[int, tuple[Transfer, Error]] = {}
        self.raised_by_close = ""  # The library's part of that error. Its requests have yet to learn of it.
        self.numbers = itertools.count()
        self._process = os.getpid()

    def reap(self) -> None:
        """Frees the library's requests of those that have ended: the caller may have dropped them."""
        for send in list(self.under_way):
            send._advance_unless_busy(0, "weft_reap")

    def note_cancellation(self, identity: str, to_host: int) -> None:
        for send in list(self.under_way):
            send._is_overridden |= send._transfer == (identity, to_host)

    def start(self, connection: object, transfer: Transfer, name: str, *arguments: object) -> "Send":
        # It is listed first, since it may be cancelled or replaced while its source is being read.
        send = Send(connection, self, transfer, name)
        try:
            send._handle.append(_call_send_file(connection, *arguments))
        finally:
            if not send._handle:
                self.under_way.discard(send)
        for each in list(self.under_way):
            if each._name == name and each._number < send._number:
                identity, to_host = each._transfer
                each._is_overridden |= identity != transfer[0] and to_host == transfer[1]
        return send

    def unsettled(self) -> set[Transfer]:
        """Those that are under way, or have failed unseen."""
        failed = {transfer for transfer, _ in list(self.unseen_failures.values())}
        return failed | {send._transfer for send in list(self.under_way)}

    def acknowledge(self, transfers: set[Transfer]) -> None:
        """Lets the daemon forget the failures of these, which the script is about to see."""
        if (connection := self._connection()) is not None and os.getpid() == self._process:
            for identity, to_host in transfers:
                library().weft_forget_file_failure(connection, identity.encode(), int(to_host))

    def has_unseen_failures(self, were_named: bool) -> bool:
        """Those that only the library knew of are not kept if a flush has just named them."""
        known = dict(self.unseen_failures)
        self.reap()
        has_any = bool(self.unseen_failures)
        if were_named:
            self.unseen_failures = known
        return has_any

    def close(self) -> list[Error]:
        """Returns the unseen failures so far. The library reports those that it still holds."""
        self.under_way.clear()
        failures, self.unseen_failures = self.unseen_failures, {}
        return [failure for _, failure in failures.values()] if os.getpid() == self._process else []

    def __del__(self) -> None:
        # A request may outlive the closing of its client.
        if self.unseen_failures:
            for failure in self.close():
                print_failure(failure)
                _endings.fail_at_exit()


class Send(Request[None]):
    """A send of a file."""

    def __init__(self, connection: object, sends: Sends, transfer: Transfer, name: str) -> None:
        self._sends = sends
        self._number = next(sends.numbers)
        self._transfer = transfer
        self._name = name
        self._is_overridden = False  # This client has cancelled or replaced it.
        super().__init__(None, lambda: None, connection, sends.under_way)

    def _note_failure(self, error: Error) -> None:
        if not (self._is_overridden and isinstance(error, AbortedError)):
            failure = type(error)(f"the send of {self._name} has failed: {error}")
            if str(failure) not in self._sends.raised_by_close:
                self._sends.unseen_failures[self._number] = self._transfer, failure

    def _note_failure_seen(self) -> None:
        if self._sends.unseen_failures.pop(self._number, None):
            self._sends.acknowledge({self._transfer} - self._sends.unsettled())


def _call_send_file(*arguments: object) -> ctypes.c_void_p:
    """Calls weft_send_file, which reads the whole file, and lets signal handlers run meanwhile."""
    if threading.current_thread() is not threading.main_thread():
        return create("weft_send_file", *arguments)
    raised: list[BaseException] = []

    # ctypes would swallow what a handler raises. A function could be interrupted before its first
    # line, but a generator resumes inside its try.
    def answer() -> Generator[bool, None, None]:
        try:
            for _ in itertools.count():
                yield True
        except GeneratorExit:
            raise
        except BaseException as error:
            raised.append(error)
        yield False

    answers = answer()
    try:
        if next(answers):
            handle = create("weft_send_file_while", *arguments, GoOn(answers.send), None)
            if not raised:
                return handle
    except Error:
        if not raised:
            raise
    raise raised.pop()
