"""Keeps a host that is cut off from the fabric out of torchrun's rendezvous.

The rendezvous uses the management network, so such a host would join every round, and fail it for
all until the restarts are used up. Only torchrun's agent can stay away. It does so only for jobs on
Weft: if WEFT_SOCKET is set, or once its workers have told it of their daemons.

PyTorch imports this module while it is itself being imported, so this one must not import it.
"""

import atexit
import contextlib
import functools
import io
import os
import sys
import tempfile
import time
from pathlib import Path
from typing import IO, Any, Callable, NamedTuple, Sequence

from .. import Error, connect
from .._reach import out_of_reach, spread

# The agent sets these variables for its workers.
_SOCKETS_FILE = "WEFT_TORCHRUN_SOCKETS"
_HOSTS_FILE = "WEFT_TORCHRUN_HOSTS"
_ROUND = "WEFT_TORCHRUN_ROUND"

_PAUSE_SECONDS = 1.0

# Beyond the rendezvous's last call: for the other hosts to notice a failure, and stop their workers.
_SECONDS_TO_REGROUP = 15.0


def has_restarts() -> bool:
    return os.environ.get("TORCHELASTIC_MAX_RESTARTS", "0") not in ("", "0")


def round_of_job(size: int) -> int | None:
    """The round of the rendezvous that started this worker, if a group of this size has all of its workers."""
    return int(os.environ[_ROUND]) if _ROUND in os.environ and os.environ.get("WORLD_SIZE") == str(size) else None


def tell_agent_of(socket: str) -> None:
    # A worker in a container of its own may not see the agent's file.
    with contextlib.suppress(KeyError, OSError), open(os.environ[_SOCKETS_FILE], "ab") as file:
        file.write(os.fsencode(socket) + b"\0")


def tell_agent_of_hosts(hosts: Sequence[int]) -> None:
    with contextlib.suppress(KeyError, OSError):
        Path(os.environ[_HOSTS_FILE]).write_text(" ".join(map(str, spread(sorted(set(hosts))))))


def guard_rendezvous() -> Callable[[Any], Any]:
    """Called by PyTorch through an entry point. Its registry has no public way to replace a backend."""
    from torch.distributed.elastic.rendezvous.api import rendezvous_handler_registry

    creators = rendezvous_handler_registry._registry
    for backend in creators.keys() & {"c10d", "etcd-v2"}:  # Those whose members can change.
        creators[backend] = functools.partial(_create_handler, creators[backend])
    return creators["c10d"]


def _create_handler(create: Callable[[Any], Any], parameters: Any) -> Any:
    handler = create(parameters)
    if parameters.max_nodes > 1:
        handler.next_rendezvous = _Guard(handler).next_rendezvous
    return handler


class _Trouble(NamedTuple):
    text: str
    is_here: bool = True  # Otherwise it may as well be the other hosts that are lost.


def _file_with_room_in(folder: str | None) -> IO[bytes]:
    with contextlib.ExitStack() as on_failure:
        file = on_failure.enter_context(tempfile.NamedTemporaryFile(prefix="weft-torchrun-", dir=folder))
        os.pwrite(file.fileno(), b" ", 0)  # A full disk may still take an empty file.
        file.truncate(0)
        on_failure.pop_all()
    return file


class _Note:
    """A file in which workers tell their agent something. A cleaner of old files may take its name away."""

    def __init__(self, variable: str) -> None:
        self._variable = variable
        self._file: IO[bytes] = io.BytesIO()
        atexit.register(self._close)

    def renew(self) -> bytes:
        """For the next workers. Returns what the last ones wrote."""
        written = self._file.read()
        self._close()
        os.environ.pop(self._variable, None)
        self._file = io.BytesIO()  # With no room anywhere, the agent goes by what it knew before.
        for folder in None, "/dev/shm":
            with contextlib.suppress(OSError):
                self._file = _file_with_room_in(folder)
                os.environ[self._variable] = self._file.name
                break
        return written

    def _close(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._file.close()


class _Guard:
    def __init__(self, handler: Any) -> None:
        self._handler = handler
        self._join = handler.next_rendezvous
        handler._create_tcp_store_server = functools.cache(handler._create_tcp_store_server)
        self._notes = _Note(_SOCKETS_FILE), _Note(_HOSTS_FILE)
        self._sockets = {os.environ.get("WEFT_SOCKET", "")} - {""}
        self._hosts: list[int] = []

    def next_rendezvous(self) -> Any:
        sockets, hosts = (note.renew() for note in self._notes)
        self._sockets |= set(map(os.fsdecode, sockets.split(b"\0"))) - {""}
        # Other backends would read their predecessors' keys in an old store. But an agent whose workers
        # have yet to reach Weft keeps the old address, so there is a new one only once all have met.
        if hosts:
            self._hosts = [int(host) for host in hosts.split()]
            self._handler._create_tcp_store_server.cache_clear()
        if trouble := self._find_trouble():
            print(f"weft: {trouble.text}, so torchrun stays out of the rendezvous until that is mended",
                  file=sys.stderr, flush=True)
            self._stay_away()
        # PyTorch tells the address of the workers' store only in an agent's first round, so an agent
        # that comes later would wait for it in vain.
        if self._sockets:
            self._handler._bootstrap_store_info = None
        joined = self._join()
        os.environ[_ROUND] = str(self._handler._state_holder.state.round)
        if joined.rank == 0:  # Also if its own workers have yet to show that the job uses Weft.
            address = joined.bootstrap_store_info
            joined.store.set(address.MASTER_ADDR_KEY, address.master_addr)
            joined.store.set(address.MASTER_PORT_KEY, str(address.master_port))
        return joined

    def _find_trouble(self) -> _Trouble | None:
        hosts = self._hosts
        for socket in self._sockets:
            try:
                with connect(socket) as client:
                    if client.is_cut_off():
                        return _Trouble(f"host{client.host} is cut off from the fabric")
                    lost = out_of_reach(client, hosts)
                    # Of two halves, that with the first host goes on.
                    if lost and 2 * len(lost) + (hosts[0] in lost) > len(hosts):
                        return _Trouble(f"host{client.host} is cut off from most of its job", is_here=False)
            except Error as error:
                return _Trouble(str(error))
        return None

    def _stay_away(self) -> None:
        """For as long as the job runs without this host, and otherwise for the rendezvous's timeout."""
        from torch.distributed.elastic.rendezvous import RendezvousTimeoutError, dynamic_rendezvous

        handler, timeouts = self._handler, self._handler.settings.timeout
        left_at = running_at = time.monotonic()
        # No new round begins until every member has left the last.
        handler._stop_heartbeats()
        handler._op_executor.run(dynamic_rendezvous._RendezvousExitOp(), left_at + timeouts.join.total_seconds())
        while not handler.is_closed() and (trouble := self._find_trouble()):
            now = time.monotonic()
            if handler._state_holder.state.complete:
                running_at = now
            if not trouble.is_here and now > running_at + timeouts.last_call.total_seconds() + _SECONDS_TO_REGROUP:
                return  # Nobody has gone on without it.
            if trouble.is_here and now > running_at + timeouts.join.total_seconds():
                raise RendezvousTimeoutError(trouble.text)
            time.sleep(_PAUSE_SECONDS)
