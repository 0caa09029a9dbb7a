"""Where processes wait to be admitted to a running job: some keys in a store.

Newcomers offer tickets in numbered rounds. To admit one that has died would stall the job, so rank 0
takes only the offers of a round that it has just opened. Older ones only make it open another.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Callable, NamedTuple, Sequence

from torch.distributed import Store

from .. import ExcludedError, TimedOutError, connect

_NEWCOMERS_PAUSE_SECONDS = 0.02
_SECONDS_BETWEEN_LOOKS = 0.2


class Offer(NamedTuple):
    host: int
    ticket: bytes


class Lobby:
    def __init__(self, store: Store) -> None:
        self._store = store
        store.add("round", 0)
        self._thread = ThreadPoolExecutor(1)  # So that no step waits for the store.
        self._look: Future[list[Offer]] | None = None
        self._looked_at = 0.0
        self._round_opened: int | None = None

    def take_offers(self) -> list[Offer]:
        """For rank 0, in every step. A job whose store is lost goes on, and admits nobody."""
        if self._look is None:
            if time.monotonic() > self._looked_at + _SECONDS_BETWEEN_LOOKS:
                self._look = self._thread.submit(self._find_offers)
        elif self._look.done():
            look, self._look, self._looked_at = self._look, None, time.monotonic()
            return [] if look.exception() else look.result()
        return []

    def invite(self, offers: Sequence[Offer], invitation: bytes) -> None:
        for offer in offers:
            self._thread.submit(self._store.set, f"invitation/{offer.ticket.hex()}", invitation.hex())

    def close(self) -> None:
        self._thread.submit(self._store.set, "closed", "")

    def await_invitation(self, draw_ticket: Callable[[], bytes], seconds: float) -> bytes:
        self._look = None  # What it found as rank 0 is out of date.
        store, deadline = self._store, time.monotonic() + seconds
        offered_in, key = None, None
        with connect() as client:
            while time.monotonic() < deadline:
                # In this order, since the next round opens only after the invitations are there.
                round_now = int(store.get("round"))
                if key is not None and store.check([key]):
                    return bytes.fromhex(store.get(key).decode())
                if store.check(["closed"]):
                    raise ExcludedError("the job of this store has ended: a new job needs a new store")
                if round_now != offered_in and not client.is_cut_off():
                    ticket = draw_ticket().hex()
                    store.append(f"offers/{round_now}", f"{client.host} {ticket}\n")  # type: ignore[attr-defined]
                    offered_in, key = round_now, f"invitation/{ticket}"
                time.sleep(_NEWCOMERS_PAUSE_SECONDS)
        raise TimedOutError(f"no job has admitted this process in {seconds:g} s: a new job needs a new store")

    def _find_offers(self) -> list[Offer]:
        opened, self._round_opened = self._round_opened, None
        round_now = int(self._store.get("round"))
        if not self._store.check([f"offers/{round_now}"]):
            return []
        if round_now != opened:
            self._round_opened = self._store.add("round", 1)
            return []
        lines = self._store.get(f"offers/{round_now}").decode().splitlines()
        return [Offer(int(host), bytes.fromhex(ticket)) for host, ticket in map(str.split, lines)]
