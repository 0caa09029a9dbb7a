"""The Weft groups behind one PyTorch group."""

import contextlib
import hashlib
import threading

from torch.distributed import Store

from .. import AbortedError, Error, PeerLostError
from .._library import GROUP_ID_BYTES
from . import connections
from .calls import SHARE_OF_TIMEOUT_GRANTED, Channel
from .inbox import Inbox
from .rendezvous import meet
from .watcher import Watcher

# The end of an id may hold the measured round trip, by which small all-reduces are planned.
_BYTES_INHERITED = 4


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

    def join_late(self, purpose: str, timeout: float) -> Channel:
        """A further group of all ranks, which some may never join. It waits for none of them."""
        channel = self._join(purpose, timeout)
        try:
            self.steps.group.find_sender()
        except PeerLostError as loss:
            channel.cause = loss  # Another rank may have aborted the group for it already.
        except Error:
            pass
        self._watcher.watch(channel)
        return channel

    def inbox(self, tag: int) -> Inbox:
        with self._lock:
            if tag not in self._inboxes:
                channel = self.join_late(f"tag {tag}", self.timeout)
                self._inboxes[tag] = Inbox(channel, self._watcher.attend_to)
            return self._inboxes[tag]

    def set_timeout(self, timeout: float) -> None:
        self.timeout = timeout
        for channel in [self.steps, *(inbox.channel for inbox in list(self._inboxes.values()))]:
            channel.timeout = timeout
            channel.group.set_timeout(timeout / SHARE_OF_TIMEOUT_GRANTED)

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
        connection.release()

    def _join(self, purpose: str, timeout: float) -> Channel:
        if self._unreleased:
            group = self._connection.client.join(
                derived_id(self._id, purpose),
                self._rank,
                self._hosts,
                timeout=timeout / SHARE_OF_TIMEOUT_GRANTED,
            )
            channel = Channel(group, self._connection.room, timeout)
            self._joined.append(channel)
            if self._unreleased:
                return channel
            self.leave(channel)
        raise AbortedError("the process group has been destroyed")
