"""Tells a rank that an ElasticJob has left out whether any others have gone on.

Ranks leave the old group both when they die and when they go on. So a few ranks of each group write
a heartbeat to the store.
"""

import secrets
import time
from typing import Sequence

from torch.distributed import Store

from .losses import LossWatch

_SECONDS_OF_SILENCE = 10.0


def beat(store: Store, host: int) -> None:
    store.set("heartbeat", f"{host} {secrets.token_hex(8)}")


def is_job_gone(store: Store) -> bool:
    """A job that was only silent is not, once its heartbeat has resumed."""
    return store.check(["lost"]) or store.check(["last heartbeat"]) and store.get("last heartbeat").decode() == _read(store)


def _read(store: Store) -> str:
    return store.get("heartbeat").decode() if store.check(["heartbeat"]) else "none"


class SuccessorWatch:
    """For the default group. `name` and `named_hosts` are of the last group in which all ranks met."""

    def __init__(self, store: Store, name: int, named_hosts: set[int], hosts: Sequence[int], rank: int) -> None:
        self._store, self._name, self._hosts = store, name, hosts
        self._losses = LossWatch(range(len(hosts)))
        self._undecided = set(hosts)  # Those that may yet go on.
        self._decided_at: float | None = None
        self._heartbeat, self._heard_at = "", 0.0
        store.set(self._key_of(hosts[rank]), "")
        if store.check([self._key_of(host) for host in named_hosts]):
            store.set("lost", "")

    def look(self) -> bool:
        """Whether to look again. What it finds shows in is_job_gone()."""
        now = time.monotonic()
        if self._decided_at is None:
            if self._may_yet_go_on():
                return True
            self._decided_at = self._heard_at = now = time.monotonic()
        before, self._heartbeat = self._heartbeat, _read(self._store)
        # Some ranks of a host that is left out may not have heard so yet.
        if self._heartbeat != before and not self._store.check([self._key_of(self._heartbeat.split()[0])]):
            self._heard_at = time.monotonic()
        if now > self._heard_at + _SECONDS_OF_SILENCE:
            self._store.set("last heartbeat", self._heartbeat)
        # A process that is ending beats for a moment after it has left.
        return self._heard_at < self._decided_at + _SECONDS_OF_SILENCE

    def _key_of(self, host: int | str) -> str:
        return f"excluded/{self._name}/{host}"

    def _may_yet_go_on(self) -> bool:
        self._undecided -= {self._hosts[rank] for rank in self._losses.find_losses()}
        if self._undecided and self._store.check([self._key_of(host := secrets.choice(list(self._undecided)))]):
            self._undecided.remove(host)
        # Of two halves, that with rank 0 goes on.
        return 2 * len(self._undecided) + (self._hosts[0] in self._undecided) > len(set(self._hosts))
