"""Forms Weft groups through PyTorch's key-value store.

When torchrun restarts its workers, the store may still hold all that the last ones wrote, and the
count of restarts differs between machines. So a rank believes only an answer that quotes a number
it has just drawn. A worker of an earlier round may even be alive, if its agent was killed. So a rank
answers only an offer for its own round and size.
"""

import contextlib
import itertools
import secrets
import time
import zlib
from typing import Callable, NamedTuple

import numpy
from torch.distributed import Store

from .. import Client, Error, PeerLostError, TimedOutError

_FIRST_PAUSE_SECONDS = 0.0005
_LONGEST_PAUSE_SECONDS = 0.25

# Beyond their timeout, the others wait this long for a rank that compiles to say so again.
_SECONDS_FOR_EACH_REQUEST = 15

# Naming the missing ranks takes a request for each rank. In a larger group only rank 0 does that.
_MOST_RANKS_LOOKED_UP = 256
_MOST_RANKS_NAMED = 16


def ask_for_patience(store: Store) -> None:
    """Each second while this rank compiles the backend, which may outlast the group's timeout."""
    store.add("compiling", 1)


class _Terms(NamedTuple):
    size: int
    torchrun_round: int  # -1 if it is not known.

    def admit(self, other: "_Terms") -> bool:
        rounds = {self.torchrun_round, other.torchrun_round} - {-1}
        return self.size == other.size and len(rounds) <= 1


def _terms_of(store: Store, offer: str) -> _Terms | None:
    return _Terms(*map(int, store.get(f"{offer}/terms").split())) if store.check([f"{offer}/terms"]) else None


class _Waiter:
    """It polls, since the store's own wait heeds neither signals nor lost ranks."""

    def __init__(self, store: Store, timeout: float, find_losses: Callable[[], dict[int, Error]]) -> None:
        self._store = store
        self._find_losses = find_losses
        self._deadline = time.monotonic() + timeout
        self._requests_for_patience = 0

    def until(self, has_happened: Callable[[], bool], slack: float = 0,
              needs: Callable[[int], bool] = lambda rank: True) -> None:
        pause = _FIRST_PAUSE_SECONDS
        while True:
            # Both come first: a rank may do its part and leave, and this process may be stopped.
            losses, now = self._find_losses(), time.monotonic()
            if has_happened():
                return
            for rank, loss in losses.items():
                if needs(rank):
                    raise loss
            if now >= self._deadline + slack and not self._extend():
                raise TimeoutError
            time.sleep(pause)
            pause = min(1.5 * pause, _LONGEST_PAUSE_SECONDS)

    def _extend(self) -> bool:
        before, self._requests_for_patience = self._requests_for_patience, self._store.add("compiling", 0)
        self._deadline = time.monotonic() + _SECONDS_FOR_EACH_REQUEST
        return self._requests_for_patience > before


def meet(client: Client, store: Store, rank: int, size: int, timeout: float,
         find_losses: Callable[[], dict[int, Error]] = dict, torchrun_round: int | None = None) -> tuple[bytes, list[int]]:
    """Returns a fresh group id and the host of each rank, the same on all."""
    waiter, deadline = _Waiter(store, timeout, find_losses), time.monotonic() + timeout
    terms = _Terms(size, -1 if torchrun_round is None else torchrun_round)
    try:
        with contextlib.suppress(TimeoutError):
            if rank == 0:
                offer, hosts = _make_offer(client, store, terms, waiter)
            else:
                offer, hosts = _answer_offers(client, store, rank, terms, waiter)
            return bytes.fromhex(offer), hosts
        cause = _name_missing(store, rank, terms)
    except RuntimeError as error:  # The store goes with its rank, if that has timed out first.
        if isinstance(error, Error) or time.monotonic() < deadline:
            raise
        cause = str(error)
    raise TimedOutError(f"not every rank came to form the group within its timeout of {timeout:g} s: {cause}")


def _make_offer(client: Client, store: Store, terms: _Terms, waiter: _Waiter) -> tuple[str, list[int]]:
    offer, size = client.draw_group_id().hex(), terms.size
    store.set(f"{offer}/terms", " ".join(map(str, terms)))
    store.set("offer", offer)
    keys = [f"{offer}/{rank}" for rank in range(1, size)]
    waiter.until(lambda: store.check(keys))
    answers = [store.get(key).decode().split() for key in keys]
    hosts = [client.host] + [int(host) for host, _ in answers]
    for _, number in answers:
        store.set(f"{offer}/accepted/{number}", "")
    # Every rank reads this list, so its size counts 16,384 times in a job of as many ranks.
    packed = zlib.compress(numpy.array(hosts, "<i4").tobytes())
    store.set(f"{offer}/hosts", packed)  # type: ignore[arg-type]  # It takes bytes too.
    unconfirmed = set(range(1, size))

    def have_all_confirmed() -> bool:
        if store.check([f"{key}/done" for key in keys]):
            return True
        # One that died after its answer may have been restarted on its host.
        for rank in list(unconfirmed):
            host, number = store.get(f"{offer}/{rank}").decode().split()
            if store.check([f"{offer}/{rank}/done"]):
                unconfirmed.remove(rank)
            elif int(host) == hosts[rank]:
                store.set(f"{offer}/accepted/{number}", "")
            else:
                raise PeerLostError(f"the group cannot be formed: rank {rank} has left host{hosts[rank]}")
        return False

    # The store may live in this process, which must not end while others still read from it.
    waiter.until(have_all_confirmed, slack=2 * _LONGEST_PAUSE_SECONDS,
                 needs=lambda rank: not store.check([f"{offer}/{rank}/done"]))
    return offer, hosts


def _answer_offers(client: Client, store: Store, rank: int, terms: _Terms, waiter: _Waiter) -> tuple[str, list[int]]:
    number, offer = secrets.token_hex(8), ""

    def is_accepted() -> bool:
        nonlocal offer
        if (latest := store.get("offer").decode()) != offer:
            offer = latest
            if terms.admit(_terms_of(store, offer) or terms):
                store.set(f"{offer}/{rank}", f"{client.host} {number}")
        return store.check([f"{offer}/accepted/{number}", f"{offer}/hosts"])

    waiter.until(lambda: store.check(["offer"]))
    waiter.until(is_accepted)
    hosts = numpy.frombuffer(zlib.decompress(store.get(f"{offer}/hosts")), "<i4")
    store.set(f"{offer}/{rank}/done", "")
    return offer, hosts.tolist()


def _name_missing(store: Store, rank: int, terms: _Terms) -> str:
    missing, size = [], terms.size
    offered = _terms_of(store, store.get("offer").decode()) if store.check(["offer"]) else None
    if offered and not terms.admit(offered):
        return f"its rank 0 was last seen with {offered.size} ranks, where this one has {size}, or in another round of torchrun"
    if store.check(["offer"]) and (rank == 0 or size <= _MOST_RANKS_LOOKED_UP):
        offer = store.get("offer").decode()
        absent = (str(each) for each in range(1, size) if not store.check([f"{offer}/{each}"]))
        missing = list(itertools.islice(absent, _MOST_RANKS_NAMED))
    return f"it lacks its rank {', '.join(missing)}" if missing else "its rank 0 has not confirmed it"
