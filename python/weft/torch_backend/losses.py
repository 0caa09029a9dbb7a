"""Finds that a rank of the default group is gone, while this one waits for it in the store."""

import contextlib
import itertools
import threading
import time
from typing import Sequence

import torch.distributed as dist

from .. import Error, PeerLostError
from . import extension

_PERIOD_SECONDS = 0.25
_RANKS_IN_PERIOD = 32  # The daemon asks after no more.


class LossWatch:
    def __init__(self, ranks: Sequence[int]) -> None:
        """For those ranks of the default group. There may be none."""
        world = dist.group.WORLD
        backends = [world._get_backend(each) for each in world._device_types] if ranks and world else []
        self._backend = next((each for each in backends if isinstance(each, extension.load().Backend)), None)
        self._ranks = ranks
        self._turns = itertools.cycle(enumerate(ranks))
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
        with contextlib.suppress(Error):  # The group has been destroyed.
            for place, rank in itertools.islice(self._turns, min(len(self._ranks), _RANKS_IN_PERIOD)):
                if self._backend.has_left(rank):
                    self._losses[place] = PeerLostError(f"the group cannot be formed: rank {rank} has left, or ended")
            self._due_at = time.monotonic() + _PERIOD_SECONDS
