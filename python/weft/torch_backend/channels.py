"""The Weft groups behind one PyTorch group."""

import hashlib
import threading

from torch.distributed import Store

from .. import Group, connect
from .._library import GROUP_ID_BYTES
from .inbox import Inbox
from .rendezvous import meet

# A daemon gives up on a late rank after nine tenths of a group's timeout, so that the error which
# names the rank comes first. PyTorch's users expect to be given all of theirs.
_SHARE_OF_TIMEOUT_GRANTED = 0.9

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
        self._lock = threading.Lock()
        self._client = connect()
        self._id, self._hosts = meet(self._client, store, rank, size, timeout)
        #: For collectives, and for messages with tag 0.
        self.main = self.join("main", timeout)
        #: For the later steps of collectives that take several.
        self.steps = self.join("steps", timeout)
        self._inboxes = {0: Inbox(self.main)}

    def join(self, purpose: str, timeout: float) -> Group:
        """A further group of all ranks. It waits for none of them."""
        group_id, timeout = derived_id(self._id, purpose), timeout / _SHARE_OF_TIMEOUT_GRANTED
        return self._client.join(group_id, self._rank, self._hosts, timeout=timeout)

    def inbox(self, tag: int) -> Inbox:
        with self._lock:
            if tag not in self._inboxes:
                self._inboxes[tag] = Inbox(self.join(f"tag {tag}", self.timeout))
            return self._inboxes[tag]

    def set_timeout(self, timeout: float) -> None:
        self.timeout = timeout
        for group in self._groups():
            group.set_timeout(timeout / _SHARE_OF_TIMEOUT_GRANTED)

    def abort(self, reason: str) -> None:
        for group in self._groups():
            group.abort(reason)

    def close(self) -> None:
        self._client.close()

    def _groups(self) -> list[Group]:
        with self._lock:
            return [self.steps, *(inbox.group for inbox in self._inboxes.values())]
