"""Requests of collectives and messages. A failed one's output is spoilt until its error has been raised."""

import weakref
from ctypes import c_void_p
from typing import Callable

import numpy

from ._arrays import Array
from ._errors import Error
from ._library import library
from ._request import Request, Result, when_collected


class _Failure:
    """The library's request of a failed call. It does not keep the client connected."""

    def __init__(self, connection: weakref.ref, handle: c_void_p, target: Array | None) -> None:
        self._connection = connection
        self._handles = [handle]  # Whoever takes it releases it.
        self._target = target

    def release(self, function: str) -> bool:
        connection = self._connection()
        try:
            handle = self._handles.pop()
        except IndexError:
            return False
        if connection is not None:
            getattr(library(), function)(handle, 0)
        return True

    def release_unseen(self) -> None:
        """The output stays spoilt, but not the next array that gets its memory."""
        if not self.release("weft_reap"):
            return
        owner = self._target
        while isinstance(owner, numpy.ndarray) and not owner.flags.owndata:
            owner = owner.base
        if isinstance(owner, numpy.ndarray):
            when_collected(owner, _forget, self._connection, owner.__array_interface__["data"][0], owner.nbytes)


def _forget(reference: weakref.ref, address: int, size: int) -> None:
    if (connection := reference()) is not None:
        library().weft_forget_failed_output(connection, address, size)


class CallRequest(Request[Result]):
    """If it fails, the library's request is kept until wait() raises the error, or nobody can call that."""

    def __init__(
        self,
        handle: c_void_p,
        finish: Callable[[], Result],
        in_use: object,
        unfinished: set[Request],
        connection: object,
        target: Array | None,
    ) -> None:
        self._if_failed = weakref.ref(connection), handle, target
        self._failure: _Failure | None = None
        super().__init__(handle, finish, in_use, unfinished)

    def _advance(self, seconds: float, function: str) -> None:
        super()._advance(seconds, "weft_reap_success")

    def _note_failure(self, error: Error) -> None:
        if self._failure is None:
            self._failure = _Failure(*self._if_failed)
            when_collected(self, self._failure.release_unseen)

    def _note_failure_seen(self) -> None:
        assert self._failure is not None
        with self._lock:  # So that no other thread raises the error before the library knows.
            self._failure.release("weft_wait")
