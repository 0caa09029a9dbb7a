"""The connections to the daemon, which a process's groups share once there are many."""

import os
import threading
import time

from .. import Client, UnavailableError, _endings, connect
from .calls import Room

# A daemon serves 256 clients, for all ranks of its host. A group with a connection of its own has
# all of that one's requests and memory, so the first few are given one.
_MOST_CONNECTIONS = 8

_RETRY_SECONDS = 0.05

# For a process's first connection, if the socket shows that a daemon has been there.
_FIRST_PATIENCE_SECONDS = 10

_lock = threading.RLock()

# By process and socket, for each daemon that has been reached.
_connections: dict[tuple[int, str], list["Connection"]] = {}


class Connection:
    def __init__(self, client: Client, socket: str, listed_in: list["Connection"]) -> None:
        self.socket = socket
        self.client = client
        self.room = Room(lambda: [each.room for each in list(listed_in)])
        self.users = 1
        self._listed_in = listed_in
        # Its groups release it at exit. The client's own handler could come before one of theirs.
        _endings.unregister(client._close_at_exit)

    def release(self) -> None:
        with _lock:
            self.users -= 1
            if self.users > 0:
                return
            self.unlist()
        self.client.close()

    def unlist(self) -> None:
        with _lock:
            if self in self._listed_in:
                self._listed_in.remove(self)


def acquire(timeout: float, socket: str | None = None) -> Connection:
    """Waits for a daemon that is restarting, as operations do."""
    socket = socket or os.path.abspath(os.environ.get("WEFT_SOCKET") or "/run/weft/socket")
    key = os.getpid(), socket
    if key not in _connections:
        timeout = min(timeout, _FIRST_PATIENCE_SECONDS) if os.path.exists(socket) else 0
    deadline = time.monotonic() + timeout
    while True:
        listed = _connections.get(key, [])
        if len(listed) >= _MOST_CONNECTIONS and (shared := _share(listed, timeout)):
            return shared
        try:
            client = connect(socket)
        except UnavailableError:  # The daemon is down, or has no room for another client.
            if shared := _share(listed, timeout):
                return shared
            if time.monotonic() >= deadline:
                raise
            time.sleep(_RETRY_SECONDS)
            continue
        with _lock:
            listed = _connections.setdefault(key, [])
            listed.append(Connection(client, socket, listed))
            return listed[-1]


def _share(listed: list[Connection], timeout: float) -> Connection | None:
    with _lock:
        if not listed:
            return None
        connection = min(listed, key=lambda each: each.users)
        connection.users += 1
    client = connection.client
    try:
        # One that has given up on a frozen daemon, or is in too many groups, can join no more.
        client.join(client.draw_group_id(), 0, [client.host], timeout=timeout).close()
    except UnavailableError:
        connection.unlist()
        connection.release()
        return None
    return connection
