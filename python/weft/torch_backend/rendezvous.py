"""Forms Weft groups through PyTorch's key-value store.

When torchrun restarts its workers, the store may still hold all that the last ones wrote, and the
count of restarts differs between machines. So a rank believes only an answer that quotes a number
it has just drawn.
"""

import secrets
import time
import zlib
from datetime import timedelta

import numpy
from torch.distributed import Store

from .. import Client, TimedOutError

_FIRST_PAUSE_SECONDS = 0.002
_LONGEST_PAUSE_SECONDS = 0.25

# Machines that have the backend already allow this much for those that must compile it.
_COMPILING_SECONDS = 600


def ask_for_patience(store: Store) -> None:
    """Before this rank compiles the backend, which may take longer than the group's timeout."""
    store.set("compiling", "")


class _Deadline:
    def __init__(self, store: Store, timeout: float) -> None:
        self._store = store
        self._time = time.monotonic() + timeout
        self._is_extended = False

    def seconds_left(self) -> float:
        if time.monotonic() >= self._time and not self._is_extended and self._store.check(["compiling"]):
            self._time += _COMPILING_SECONDS
            self._is_extended = True
        return self._time - time.monotonic()

    def has_passed(self) -> bool:
        return time.monotonic() >= self._time


def meet(client: Client, store: Store, rank: int, size: int, timeout: float) -> tuple[bytes, list[int]]:
    """Returns a fresh group id and the host of each rank, the same on all."""
    deadline = _Deadline(store, timeout)
    try:
        if rank == 0:
            offer, hosts = _make_offer(client, store, size, deadline)
        else:
            offer, hosts = _answer_offers(client, store, rank, deadline)
    except RuntimeError as error:
        if not deadline.has_passed():
            raise
        raise TimedOutError(
            f"not every rank came to form the group within its timeout of {timeout:g} s: {error}"
        ) from None
    return bytes.fromhex(offer), hosts


def _await_keys(store: Store, keys: list[str], deadline: _Deadline, slack: float = 0.01) -> None:
    """The store's own timeout is that of the first group. To it, no time at all means for ever."""
    try:
        store.wait(keys, timedelta(seconds=max(0, deadline.seconds_left()) + slack))
    except RuntimeError:
        if not deadline.has_passed() or deadline.seconds_left() <= 0:
            raise
        _await_keys(store, keys, deadline, slack)


def _make_offer(client: Client, store: Store, size: int, deadline: _Deadline) -> tuple[str, list[int]]:
    offer = client.draw_group_id().hex()
    store.set("offer", offer)
    keys = [f"{offer}/{rank}" for rank in range(1, size)]
    _await_keys(store, keys, deadline)
    answers = [store.get(key).decode().split() for key in keys]
    hosts = [client.host] + [int(host) for host, _ in answers]
    # Every rank reads this list, so its size counts 16,384 times in a job of as many ranks.
    packed = zlib.compress(numpy.array(hosts, "<i4").tobytes())
    store.set(f"{offer}/hosts", packed)  # type: ignore[arg-type]  # It takes bytes too.
    for _, number in answers:
        store.set(f"{offer}/accepted/{number}", "")
    # The store may live in this process, which must not end while others still read from it.
    _await_keys(store, [f"{key}/done" for key in keys], deadline, 2 * _LONGEST_PAUSE_SECONDS)
    return offer, hosts


def _answer_offers(client: Client, store: Store, rank: int, deadline: _Deadline) -> tuple[str, list[int]]:
    number = secrets.token_hex(8)
    pause = _FIRST_PAUSE_SECONDS
    _await_keys(store, ["offer"], deadline)
    while deadline.seconds_left() > 0:
        offer = store.get("offer").decode()
        store.set(f"{offer}/{rank}", f"{client.host} {number}")
        if store.check([f"{offer}/accepted/{number}"]):
            hosts = numpy.frombuffer(zlib.decompress(store.get(f"{offer}/hosts")), "<i4")
            store.set(f"{offer}/{rank}/done", "")
            return offer, hosts.tolist()
        time.sleep(pause)
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
    raise TimedOutError("rank 0 has not confirmed it")
