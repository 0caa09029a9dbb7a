"""Tells a rank that closes an ElasticJob when others wait for it.

It stays for their vote on the last step, and leaves when its last collective meets another call. But
those who wait for its message, or in a subgroup that it never joins, make none. So it says in the
store that it closes, and they answer there. An attempt that does not need it is left to finish.
"""

import secrets
import time
from typing import Callable, Hashable, NamedTuple, Sequence

from torch.distributed import Store

_MOST_LOOKS_PER_SECOND = 500  # By all ranks together.
_SECONDS_OF_STANDSTILL = 10.0
_SECONDS_AFTER_AN_ERROR = 30.0  # PyTorch logs each call on a store that is lost.


class Wait(NamedTuple):
    """For an unfinished call."""

    call: Hashable
    ranks: Sequence[int]  # In the default group.
    needs_all: bool  # A receive from any rank does not.


class CloserWatch:
    """For one set of ranks, whose `name` no other has. Only one thread calls look()."""

    def __init__(self, store: Store, name: int, rank: int, size: int, list_waits: Callable[[], list[Wait]]) -> None:
        self._store, self._rank, self._list_waits = store, rank, list_waits
        self._closers_key, self._answer_key, self._work_key = (f"{each}/{name}" for each in ("closers", "needed", "work"))
        self._pause, self._due_at = size / _MOST_LOOKS_PER_SECOND, 0.0
        self._place = 0, 0  # Steps, and attempts since the last. Some ranks may make more attempts than others.
        self._has_announced = False
        self._waits: list[Wait] = []
        self._last_work = b""
        self._worked_at = 0.0

    def note_attempt(self) -> None:
        self._place = self._place[0], self._place[1] + 1

    def note_step(self) -> None:
        self._place = self._place[0] + 1, 0

    def look(self, make_way: Callable[[], object] | None) -> None:
        """`make_way` is given once this rank closes, and called if it is needed in an attempt that it has not begun."""
        if time.monotonic() < self._due_at:
            return
        self._due_at = time.monotonic() + _SECONDS_AFTER_AN_ERROR
        if make_way is None:
            self._answer_closers()
        elif self._is_needed():
            make_way()
        self._due_at = time.monotonic() + self._pause

    def _is_needed(self) -> bool:
        if not self._has_announced:
            self._store.append(self._closers_key, _line(self._rank, *self._place))  # type: ignore[attr-defined]
            self._has_announced = True
        return any(place > self._place for place in self._read(self._answer_key))

    def _answer_closers(self) -> None:
        place = self._place  # Before the waits, which might otherwise be those of an earlier attempt.
        if not (lines := self._read(self._closers_key)):
            return
        closers = {line[0] for line in lines if line[1:] < place}
        waits = self._list_waits()
        is_standstill = self._is_standstill(waits)
        # Nobody knows whom a receive from any rank is for. If no other rank gets on, it is for a closer.
        if any((each.needs_all or is_standstill) and not closers.isdisjoint(each.ranks) for each in waits):
            self._store.set(self._answer_key, _line(*place))

    def _is_standstill(self, waits: list[Wait]) -> bool:
        """Whether all ranks that do not close have long been waiting, each for the same calls."""
        if not waits or waits != self._waits:
            self._store.set(self._work_key, secrets.token_hex(8))
        self._waits = waits
        if (work := self._store.get(self._work_key)) != self._last_work:
            self._last_work, self._worked_at = work, time.monotonic()
        return time.monotonic() > self._worked_at + _SECONDS_OF_STANDSTILL + 2 * self._pause

    def _read(self, key: str) -> list[tuple[int, ...]]:
        lines = self._store.get(key).splitlines() if self._store.check([key]) else []
        return [tuple(map(int, line.split())) for line in lines]


def _line(*numbers: int) -> str:
    return " ".join(map(str, numbers)) + "\n"
