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


def meet(client: Client, store: Store, rank: int, size: int, timeout: float) -> tuple[bytes, list[int]]:
    """Returns a fresh group id and the host of each rank, the same on all."""
    deadline = time.monotonic() + timeout
    try:
        if rank == 0:
            offer, hosts = _make_offer(client, store, size, deadline)
        else:
            offer, hosts = _answer_offers(client, store, rank, deadline)
    except RuntimeError as error:
        if time.monotonic() < deadline:
            raise
        raise TimedOutError(
            f"not every rank came to form the group within its timeout of {timeout:g} s: {error}"
        ) from None
    return bytes.fromhex(offer), hosts


def _await_keys(store: Store, keys: list[str], deadline: float) -> None:
    """The store's own timeout is that of the first group. To it, no time at all means for ever."""
    store.wait(keys, timedelta(seconds=max(0, deadline - time.monotonic()), milliseconds=10))


def _make_offer(client: Client, store: Store, size: int, deadline: float) -> tuple[str, list[int]]:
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
    _await_keys(store, [f"{key}/done" for key in keys], deadline + 2 * _LONGEST_PAUSE_SECONDS)
    return offer, hosts


def _answer_offers(client: Client, store: Store, rank: int, deadline: float) -> tuple[str, list[int]]:
    number = secrets.token_hex(8)
    pause = _FIRST_PAUSE_SECONDS
    _await_keys(store, ["offer"], deadline)
    while time.monotonic() < deadline:
        offer = store.get("offer").decode()
        store.set(f"{offer}/{rank}", f"{client.host} {number}")
        if store.check([f"{offer}/accepted/{number}"]):
            hosts = numpy.frombuffer(zlib.decompress(store.get(f"{offer}/hosts")), "<i4")
            store.set(f"{offer}/{rank}/done", "")
            return offer, hosts.tolist()
        time.sleep(pause)
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
    raise TimedOutError("rank 0 has not confirmed it")
