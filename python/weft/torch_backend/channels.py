"""The Weft groups behind one PyTorch group."""

import contextlib
import hashlib
import threading
from typing import cast

from torch.distributed import Store

from .. import AbortedError, Error, PeerLostError
from .._library import GROUP_ID_BYTES
from . import connections
from .calls import Channel
from .connections import Connection
from .inbox import Inbox
from .rendezvous import meet
from .watcher import Watcher

# The end of an id may hold the measured round trip, by which small all-reduces are planned.
_BYTES_INHERITED = 4

# A peer may wait for any tag first, so the first send to each peer with each tag must be able to
# start, and so must the first receive. Beyond this many such routes, tags take another connection.
_MOST_ROUTES_ON_A_CONNECTION = 448


def derived_id(group_id: bytes, purpose: str) -> bytes:
    """The id of another group of the same ranks, which each works out alone."""
    digest = hashlib.sha256(group_id + purpose.encode()).digest()
    return digest[: GROUP_ID_BYTES - _BYTES_INHERITED] + group_id[-_BYTES_INHERITED:]


class Channels:
    """Weft matches operations by their order alone, so each independent order has its own group."""

    def __init__(self, store: Store, rank: int, size: int, timeout: float) -> None:
        self.timeout = timeout
        self._rank = rank
        self._lock = threading.RLock()
        self._joined: list[Channel] = []
        self._watcher: Watcher | None = None
        self._connection = connections.acquire(timeout)
        self._unreleased = [self._connection]
        self._further_connections: list[Connection] = []
        self._connection_for_tags = self._connection
        self._tags_on_it = 1
        try:
            self._id, self._hosts = meet(self._connection.client, store, rank, size, timeout)
            #: For collectives, and for messages with tag 0.
            self.main = self._join("main", timeout)
            #: For the later steps of collectives that take several.
            self.steps = self._join("steps", timeout)
            self._watcher = Watcher(self._join("presence", timeout))
        except BaseException:
            self.close()
            raise
        self._inboxes = {0: Inbox(self.main, self._watcher.attend_to)}

    def join_late(self, purpose: str, timeout: float, on: Connection | None = None) -> Channel:
        """A further group of all ranks, which some may never join. It waits for none of them."""
        channel = self._join(purpose, timeout, on)
        try:
            self.steps.group.find_sender()
        except PeerLostError as loss:
            channel.cause = loss  # Another rank may have aborted the group for it already.
        except Error:
            pass
        cast(Watcher, self._watcher).watch(channel)
        return channel

    def inbox(self, tag: int) -> Inbox:
        with self._lock:
            if tag not in self._inboxes:
                self._make_room_for_a_tag()
                channel = self.join_late(f"tag {tag}", self.timeout, self._connection_for_tags)
                self._tags_on_it += 1
                self._inboxes[tag] = Inbox(channel, cast(Watcher, self._watcher).attend_to)
            return self._inboxes[tag]

    def set_timeout(self, timeout: float) -> None:
        self.timeout = timeout
        for channel in [self.steps, *(inbox.channel for inbox in list(self._inboxes.values()))]:
            channel.timeout = timeout
            channel.group.set_timeout(timeout)

    def abort(self, reason: str) -> None:
        for channel in list(self._joined):
            channel.group.abort(reason)

    def leave(self, channel: Channel) -> None:
        channel.close()
        with contextlib.suppress(ValueError):
            self._joined.remove(channel)

    def close(self) -> None:
        try:
            connection = self._unreleased.pop()
        except IndexError:
            return
        if self._watcher is not None:
            self._watcher.stop()
        # The latest first, so that whoever hears that this rank has gone has heard it of them all.
        for channel in self._joined[::-1]:
            self.leave(channel)
        self._release_further_connections()
        connection.release()

    def _make_room_for_a_tag(self) -> None:
        routes = (self._tags_on_it + 1) * len(self._hosts)
        if routes <= _MOST_ROUTES_ON_A_CONNECTION or not self._unreleased:
            return
        connection = connections.acquire(self.timeout, self._connection.socket)
        self._further_connections.append(connection)
        self._connection_for_tags, self._tags_on_it = connection, 0
        if not self._unreleased:  # It was closed meanwhile.
            self._release_further_connections()

    def _release_further_connections(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._further_connections.pop().release()

    def _join(self, purpose: str, timeout: float, on: Connection | None = None) -> Channel:
        connection = on or self._connection
        if self._unreleased:
            group_id = derived_id(self._id, purpose)
            group = connection.client.join(group_id, self._rank, self._hosts, timeout=timeout)
            channel = Channel(group, connection.room, timeout)
            self._joined.append(channel)
            if self._unreleased:
                return channel
            self.leave(channel)
        raise AbortedError("the process group has been destroyed")
