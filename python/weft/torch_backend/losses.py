"""Finds that a rank of the default group is gone, while a new group waits for it in the store."""

import itertools
import re
import threading
import time
from typing import Sequence

import torch.distributed as dist

from .. import Error, PeerLostError
from . import extension

_PERIOD_SECONDS = 0.25
_RANKS_IN_PERIOD = 32  # The daemon asks after no more.

# A failed group tells only in words whom it has lost. The second form is that of exits.terms().
_LOST_RANK = re.compile(r"rank (\d+) on \S+ (?:died|left its group|aborted its group: it raised)")


class LossWatch:
    def __init__(self, ranks: Sequence[int]) -> None:
        """For those ranks of the default group. There may be none."""
        world = dist.group.WORLD
        backends = [world._get_backend(each) for each in world._device_types] if ranks and world else []
        self._backend = next((each for each in backends if isinstance(each, extension.load().Backend)), None)
        self._ranks = ranks
        self._turns = itertools.cycle(ranks)
        self._due_at = time.monotonic() + _PERIOD_SECONDS
        self._losses: dict[int, Error] = {}

    def find_losses(self) -> dict[int, Error]:
        """By rank in the new group. Never waits: the daemon might not answer, so a thread asks it, and a later call tells."""
        if self._backend is not None and time.monotonic() >= self._due_at:
            self._due_at = float("inf")
            threading.Thread(target=self._ask, name="weft losses", daemon=True).start()
        return self._losses.copy()

    def _ask(self) -> None:
        assert self._backend is not None
        try:
            for rank in itertools.islice(self._turns, min(len(self._ranks), _RANKS_IN_PERIOD)):
                if self._backend.has_left(rank):
                    self._note(rank, PeerLostError(f"rank {rank} has left, or ended"))
            self._due_at = time.monotonic() + _PERIOD_SECONDS
        except Error as failure:
            # Otherwise the survivors of a failure may be forming a group of their own.
            if (lost := _LOST_RANK.match(str(failure))) and int(lost[1]) in self._ranks:
                self._note(int(lost[1]), failure)

    def _note(self, rank: int, loss: Error) -> None:
        self._losses.setdefault(self._ranks.index(rank), type(loss)(f"the group cannot be formed: {loss}"))
