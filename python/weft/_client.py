"""The connection to a host's daemon."""

import ctypes
import dataclasses
import math
import os
from typing import Literal, Sequence, get_args

import numpy
from numpy.typing import DTypeLike

from . import _endings
from ._arrays import Array, Memory
from ._errors import OK, PENDING, Error, InvalidError
from ._group import Group
from ._library import (
    GROUP_ID_BYTES,
    TICKET_BYTES,
    RawFileOutcome,
    call,
    create,
    last_error,
    library,
    number,
    numbers,
    text,
)
from ._request import LONGEST_CALL_SECONDS, Request, check_process, when_collected
from ._sends import Sends, print_failure

FileState = Literal["unknown", "partial", "saved", "cancelled"]


@dataclasses.dataclass(frozen=True)
class FileOutcome:
    """What became of a file transfer."""

    state: FileState
    bytes_saved: int
    bytes_in_all: int


class _Connection:
    """Disconnecting unmaps shared arrays, so it waits until nothing refers to this any more."""

    def __init__(self, socket: bytes | None) -> None:
        self._as_parameter_ = create("weft_connect", socket)
        when_collected(self, library().weft_disconnect, self._as_parameter_)


class Client:
    """A connection to this host's daemon. Made by connect()."""

    def __init__(self, socket: str | os.PathLike[str] | None = None) -> None:
        connection = _Connection(None if socket is None else text(os.fsencode(socket)))
        self._connection: _Connection | None = connection
        self._process = os.getpid()
        self._groups: set[Group] = set()
        self._sends = Sends(connection)
        #: The number of the daemon's host: 5 for host5.
        self.host: int = library().weft_host(connection)
        _endings.register(self._close_at_exit)

    def name_job(self, name: str) -> None:
        """Names this process's job for operators, in place of $WEFT_JOB."""
        call("weft_name_job", self._open(), text(name.encode()))

    def zeros(self, shape: int | Sequence[int], dtype: DTypeLike = numpy.float32) -> Array:
        """An array in memory that the daemon shares, so that operations on it copy nothing."""
        like = numpy.broadcast_to(numpy.zeros((), dtype), shape)
        if like.dtype.hasobject:
            raise InvalidError("shared memory cannot hold Python objects")
        connection = self._open()
        buffer = create("weft_alloc", connection, max(1, math.prod(like.shape) * like.itemsize))
        memory = Memory(None, buffer.value or 0, like.shape, like.itemsize)
        when_collected(memory, library().weft_free, connection, buffer)
        return numpy.asarray(memory).view(like.dtype)

    def draw_group_id(self) -> bytes:
        """One rank draws an id and gives it to the others by any means. It forms one group, once."""
        group_id = ctypes.create_string_buffer(GROUP_ID_BYTES)
        call("weft_draw_group_id", self._open(), group_id)
        return group_id.raw

    def join(
        self, group_id: bytes, rank: int, hosts: Sequence[int], *, timeout: float = 10
    ) -> Group:
        """Joins a group, without waiting for the others. `hosts[r]` is Client.host of rank r.

        An operation fails after `timeout` seconds without progress.
        """
        if not isinstance(group_id, bytes) or len(group_id) != GROUP_ID_BYTES:
            raise InvalidError(f"a group id is the {GROUP_ID_BYTES} bytes from draw_group_id()")
        arguments = group_id, number(rank), len(hosts), numbers(hosts), float(timeout)
        connection = self._open()
        return Group(self, connection, create("weft_group_create", connection, *arguments))

    def draw_ticket(self) -> bytes:
        """For joining a running group, whose ranks give it to Group.admit()."""
        ticket = ctypes.create_string_buffer(TICKET_BYTES)
        call("weft_draw_ticket", self._open(), ticket)
        return ticket.raw

    def accept(self, invitation: bytes) -> Group:
        """Joins the group that has admitted this client's ticket."""
        if not isinstance(invitation, bytes):
            raise InvalidError("an invitation is the bytes from Group.admit()")
        connection = self._open()
        return Group(self, connection, create("weft_group_accept", connection, invitation, len(invitation)))

    def is_cut_off_from(self, host: int, *, timeout: float = 10) -> bool:
        """Whether no full packet gets to that host and back. A yes takes about a second."""
        answer = ctypes.c_int()
        call("weft_is_cut_off_from", self._open(), number(host), float(timeout), ctypes.byref(answer))
        return bool(answer.value)

    def is_cut_off(self, *, timeout: float = 10) -> bool:
        """Whether nothing that this host sends to its leaves comes back. A yes takes about a second."""
        answer = ctypes.c_int()
        call("weft_is_cut_off", self._open(), float(timeout), ctypes.byref(answer))
        return bool(answer.value)

    def find_host(self, name: str, *, timeout: float = 10) -> int:
        """The number that a host has now. It changes if the host moves, so ask before each use."""
        host = ctypes.c_int()
        call("weft_find_host", self._open(), text(name.encode()), float(timeout), ctypes.byref(host))
        return host.value

    def send_file(
        self,
        identity: str,
        to_host: int,
        path: str | os.PathLike[str],
        name: str | None = None,
        *,
        timeout: float = 10,
    ) -> Request[None]:
        """Succeeds once the file is whole, checked and synced among the files `to_host` received.

        Sending again under the same identity resumes or confirms it, and never delivers twice.
        This call reads the whole file for its digest, so a later change can only fail the send.
        """
        connection = self._open()
        self._sends.reap()
        name = os.path.basename(path) if name is None else name
        return self._sends.start(
            connection,
            (identity, to_host),
            name,
            text(identity.encode()),
            number(to_host),
            text(os.fsencode(path)),
            text(os.fsencode(name)),
            float(timeout),
        )

    def ask_file(self, identity: str, to_host: int, *, timeout: float = 10) -> FileOutcome:
        """Asks what became of a transfer from this host, whichever process began it."""
        return self._outcome_of("weft_ask_file", identity, to_host, timeout)

    def cancel_file(self, identity: str, to_host: int, *, timeout: float = 10) -> FileOutcome:
        """Cancels a transfer from this host, whichever process began it.

        The state is "cancelled" if the file will never appear, and "saved" if it was too late.
        """
        self._sends.note_cancellation(identity, to_host)
        return self._outcome_of("weft_cancel_file", identity, to_host, timeout)

    def _outcome_of(self, function: str, identity: str, to_host: int, timeout: float) -> FileOutcome:
        outcome = RawFileOutcome()
        arguments = text(identity.encode()), number(to_host), float(timeout)
        call(function, self._open(), *arguments, ctypes.byref(outcome))
        state = get_args(FileState)[outcome.state]
        return FileOutcome(state, outcome.bytes_saved, outcome.bytes_in_all)

    def close(self) -> None:
        """Closes the client's groups. Its arrays stay valid, and its file transfers go on.

        If the daemon is down or frozen, this waits until it has them, or until they time out.
        It then raises an error that names every send that has failed, unless its wait() has raised.
        The client is closed all the same.
        """
        self._close(is_heard=True)

    def _close(self, is_heard: bool) -> None:
        connection = self._connection
        self._connection = None  # First, so that a group which is being joined sees it.
        for group in list(self._groups):
            group.close()
        status = OK
        if connection is not None and os.getpid() == self._process:
            # Disconnecting does all this too, but never comes while the script keeps a request or an
            # array, or while another thread is in a call.
            library().weft_prepare_exit(connection)
            status = PENDING
            while status == PENDING:
                status = library().weft_flush_files(connection, LONGEST_CALL_SECONDS)
        flushed = [] if status == OK else [last_error(status)]
        if is_heard:
            self._sends.acknowledge(self._sends.unsettled())
            self._sends.raised_by_close += "".join(map(str, flushed))
        elif os.getpid() == self._process and self._sends.has_unseen_failures(were_named=bool(flushed)):
            _endings.fail_at_exit()
        failures = self._sends.close() + flushed
        _endings.unregister(self._close_at_exit)
        if failures:
            raise type(failures[0])("\n".join(map(str, failures)))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error is None:
            self.close()
        else:
            self._end(error)

    def _end(self, error: BaseException | None) -> None:
        # Raising here would hide the script's own error, or keep other clients from closing.
        if isinstance(error, Exception):
            for group in list(self._groups):
                group.abort(f"it raised {error!r}")
        try:
            self._close(is_heard=False)
        except Error as failure:
            print_failure(failure)

    def _close_at_exit(self) -> None:
        # Otherwise a script that simply ends would count as a dead rank.
        if os.getpid() == self._process:
            self._end(_endings.uncaught_error())

    def _check_process(self) -> None:
        check_process(self._process)

    def _open(self) -> _Connection:
        self._check_process()
        if self._connection is None:
            raise InvalidError("the client has been closed")
        return self._connection


def connect(socket: str | os.PathLike[str] | None = None) -> Client:
    """Connects to the daemon that listens on `socket`, or on $WEFT_SOCKET."""
    return Client(socket)
