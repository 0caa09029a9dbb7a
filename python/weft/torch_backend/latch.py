"""An event that signals cannot break."""

import math
import queue
import time

# In case a waiter is interrupted before it has woken the next.
_LONGEST_SLEEP_SECONDS = 1


class Latch:
    """Like threading.Event, which Ctrl-C can leave locked, so that its set() never returns."""

    def __init__(self) -> None:
        self.is_set = False
        self._wakings: queue.SimpleQueue[None] = queue.SimpleQueue()

    def set(self) -> None:
        self.is_set = True
        self._wakings.put(None)

    def wait(self, seconds: float | None = None) -> bool:
        deadline = math.inf if seconds is None else time.monotonic() + seconds
        while not self.is_set and (left := deadline - time.monotonic()) > 0:
            try:
                self._wakings.put(self._wakings.get(timeout=min(left, _LONGEST_SLEEP_SECONDS)))
            except queue.Empty:
                pass
        return self.is_set
