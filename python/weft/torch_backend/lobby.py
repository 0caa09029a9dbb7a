"""Where processes wait to be admitted to a running job: some keys in a store.

Newcomers offer their tickets again in each of the numbered rounds that rank 0 opens. To admit one that
has died would stall the job, so rank 0 takes only those that it has just seen in two rounds in a row.
"""

import atexit
import contextlib
import queue
import threading
import time
from datetime import timedelta
from typing import Callable, NamedTuple, Sequence

from torch.distributed import Store

from .. import ExcludedError, PeerLostError, TimedOutError, UnavailableError, connect
from .._reach import out_of_reach, spread
from .closers import CloserWatch, Wait
from .successors import SuccessorWatch, beat, is_job_gone

_NEWCOMERS_PAUSE_SECONDS = 0.02
_SECONDS_BETWEEN_LOOKS = 0.2
_SECONDS_OF_AN_OFFER = 2.0
_LONGEST_CLOSING_SECONDS = 5.0
_LONGEST_ABSENCE_SECONDS = 600.0


class Offer(NamedTuple):
    host: int
    ticket: bytes


def choose_founders(store: Store, size: int, handle: str, timeout: timedelta) -> set[str]:
    """The handles of `size` processes. Each arrival has all give theirs anew, since some may have died."""
    if store.add("arrivals", 1) >= size:
        store.set("enough arrivals", "")
    store.wait(["enough arrivals"], timeout)
    deadline, given_in = time.monotonic() + timeout.total_seconds(), None
    while not store.check(["founded"]):
        if time.monotonic() > deadline:
            raise TimedOutError(f"some of the job's first {size} processes have died before it began: start them again")
        if (key := f"handles/{store.add('arrivals', 0)}") != given_in:
            store.append(given_in := key, handle + "\n")  # type: ignore[attr-defined]
            if store.add(f"{key}/count", 1) == size:
                store.compare_set("founded", "", " ".join(store.get(key).decode().split()[:size]))
        time.sleep(_NEWCOMERS_PAUSE_SECONDS)
    return set(store.get("founded").decode().split())


class Lobby:
    """No step waits for the store. A job whose store is lost goes on, and admits nobody."""

    def __init__(self, store: Store) -> None:
        self._store = store
        store.add("round", 0)
        self._writes: queue.SimpleQueue[tuple[str, str] | None] = queue.SimpleQueue()
        self._is_looking = False
        self._last_seen: set[Offer] = set()
        self._found: tuple[float, set[Offer]] = 0.0, set()  # And when.
        self._invited: set[Offer] = set()
        self._invited_at: float | None = None  # This process, if it has made no step since.
        self._absence = 0.0
        self._group: tuple[int, set[int]] | None = None  # The last one's name, and its hosts.
        self._closers: CloserWatch | None = None
        self._when_passed: Callable[[], object] | None = None
        self._successors: SuccessorWatch | None = None
        self._beats_for: int | None = None  # This host.
        self._outage: str | None = None  # Of this host's daemon, when it was last asked.
        # Python would wait at its exit for any other kind of thread, even beside a store that is silent.
        self._thread = threading.Thread(target=self._serve, name="weft lobby", daemon=True)
        self._thread.start()
        atexit.register(self.stop)

    def lead(self, hosts: Sequence[int]) -> None:
        """For rank 0, whenever the job's hosts have changed."""
        self._writes.put(("hosts", " ".join(map(str, spread(sorted(set(hosts)))))))
        self._is_looking = True

    def take_offers(self) -> list[Offer]:
        found_at, offers = self._found
        return list(offers - self._invited) if time.monotonic() < found_at + _SECONDS_OF_AN_OFFER else []

    def invite(self, offers: Sequence[Offer], invitation: bytes) -> None:
        self._invited.update(offers)
        for offer in offers:
            self._writes.put((f"invitation/{offer.ticket.hex()}", invitation.hex()))

    def note_group(self, name: int, hosts: Sequence[int], rank: int, list_waits: Callable[[], list[Wait]]) -> None:
        self._group = name, set(hosts)
        self._closers = CloserWatch(self._store, name, rank, len(hosts), list_waits)

    def note_attempt(self) -> None:
        if self._closers:
            self._closers.note_attempt()

    def when_others_go_on(self, action: Callable[[], object]) -> None:
        """For a rank that closes. Another thread takes the action if they wait for it in an attempt that it has not begun."""
        self._when_passed = action

    def beat_for(self, host: int | None) -> None:
        self._beats_for = host

    def note_exclusion(self, hosts: Sequence[int], rank: int) -> None:
        self._is_looking, self._beats_for, self._closers = False, None, None
        group, self._group = self._group, None
        self._successors = SuccessorWatch(self._store, *group, hosts, rank) if group else None

    def note_step(self) -> None:
        self._invited_at, self._absence = None, 0.0
        if self._closers:
            self._closers.note_step()

    def close(self) -> None:
        self._writes.put(("closed", ""))

    def stop(self) -> None:
        atexit.unregister(self.stop)
        self._writes.put(None)
        self._thread.join(_LONGEST_CLOSING_SECONDS)

    def await_invitation(self, ticket: bytes, seconds: float) -> bytes:
        """`seconds` count from when the job last took note of this process."""
        store, key = self._store, f"invitation/{ticket.hex()}"
        noted_at = returns_at = time.monotonic() + self._lengthen_absence()
        offered_in = None
        while time.monotonic() < noted_at + seconds:
            round_now = int(store.get("round"))
            if store.check([key]):
                self._invited_at = time.monotonic()
                return bytes.fromhex(store.get(key).decode())
            if store.check(["closed"]):
                raise ExcludedError("the job of this store has ended: a new job needs a new store")
            if self._successors and not self._successors.look():
                self._successors = None
            if is_job_gone(store):
                raise PeerLostError("the job is gone, since most of its hosts have lost a process: a new job needs a new store")
            if offered_in not in (None, round_now):
                offered_in, noted_at = None, time.monotonic()
            if offered_in is None and time.monotonic() >= returns_at and self._offer(ticket, round_now):
                offered_in = round_now
            time.sleep(_NEWCOMERS_PAUSE_SECONDS)
        cause = self._outage or "a new job needs a new store"
        raise TimedOutError(f"no job has admitted this process in {seconds:g} s: {cause}")

    def _lengthen_absence(self) -> float:
        """One that is left out before its first step may have a fault that no check here finds."""
        if self._invited_at is not None:
            stall, self._invited_at = time.monotonic() - self._invited_at, None
            self._absence = min(max(stall, 4 * self._absence), _LONGEST_ABSENCE_SECONDS)
        return self._absence

    def _offer(self, ticket: bytes, round_now: int) -> bool:
        """False, with no offer made, while this host cannot reach the job."""
        if not self._store.check(["hosts"]):
            return False
        hosts = [int(host) for host in self._store.get("hosts").split()]
        self._outage = None
        try:
            with connect() as client:  # Anew, since one that has given its daemon up stays failed.
                if out_of_reach(client, hosts):
                    return False
                line = f"{client.host} {ticket.hex()}\n"
        except (TimedOutError, UnavailableError) as error:
            self._outage = str(error)
            return False
        self._store.append(f"offers/{round_now}", line)  # type: ignore[attr-defined]
        return True

    def _serve(self) -> None:
        while True:
            with contextlib.suppress(Exception):
                try:
                    if (write := self._writes.get(timeout=_SECONDS_BETWEEN_LOOKS)) is None:
                        return
                    self._store.set(*write)
                except queue.Empty:
                    if (host := self._beats_for) is not None:
                        beat(self._store, host)
                    if self._is_looking:
                        self._found = time.monotonic(), self._find_offers()
                    if closers := self._closers:
                        closers.look(self._when_passed)

    def _find_offers(self) -> set[Offer]:
        key = f"offers/{int(self._store.get('round'))}"
        if not self._store.check([key]):
            return set()
        lines = self._store.get(key).decode().splitlines()
        self._store.add("round", 1)
        offers = {Offer(int(host), bytes.fromhex(ticket)) for host, ticket in map(str.split, lines)}
        before, self._last_seen = self._last_seen, offers
        return offers & before
