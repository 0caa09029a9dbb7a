"""The thread that ends a group's work."""

import collections
import queue
import threading
import time

from .callbacks import Callbacks
from .work import Work

# While a finisher sleeps on one piece of work, it notices others this late at most.
_GLANCE_SECONDS = 0.002

# Looking at a thousand lines takes far longer than that, and keeps the GIL from the script. So after
# two rounds in which nothing ended, the sleep is so many times as long as a round, within a limit.
_REST_PER_ROUND = 4
_LONGEST_REST_SECONDS = 0.1

# A script may leave a send behind that no rank will ever receive, and so may its peer.
_LONGEST_WAIT_FOR_MESSAGES_SECONDS = 10


class Finisher:
    """Ends one group's work, whether or not anybody waits for it.

    Work in one line ends in the order in which it began. Lines do not wait for one another, since a
    receive may be posted long before its send.
    """

    def __init__(self) -> None:
        self._arrivals: queue.SimpleQueue[Work | None] = queue.SimpleQueue()
        self._unfinished: set[Work] = set()
        self._callbacks: list[Callbacks] = []  # Those that may still be running.
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run, name="weft", daemon=True)
        self._thread.start()

    def add(self, work: Work) -> Work:
        self._arrivals.put(work)
        self._unfinished.add(work)
        if work.ended.is_set:
            self._unfinished.discard(work)
        return work

    def drain(self, timeout: float, deadline: float) -> None:
        """Lets the work end that other ranks may be waiting for, unless the script has given up."""
        messages_until = time.monotonic() + _LONGEST_WAIT_FOR_MESSAGES_SECONDS
        callbacks_until = time.monotonic() + timeout
        while not self._is_stopping and time.monotonic() < deadline:
            unfinished = list(self._unfinished)
            if any(work.is_abandoned for work in unfinished):
                return
            now = time.monotonic()
            if any(not work.is_message for work in unfinished):
                callbacks_until = now + timeout
            elif not (
                (now < messages_until and any(map(_is_under_way, unfinished)))
                or (now < callbacks_until and any(not each.ended.is_set for each in self._callbacks))
                or len(self._unfinished) > len(unfinished)
            ):
                return
            time.sleep(_GLANCE_SECONDS)

    def stop(self) -> None:
        self._is_stopping = True
        self._arrivals.put(None)

    def join(self, timeout: float) -> None:
        """Returns once all work has ended, and its callbacks have too or have had `timeout`."""
        self._thread.join()
        deadline = time.monotonic() + timeout
        for callbacks in self._callbacks:
            callbacks.ended.wait(deadline - time.monotonic())

    def _run(self) -> None:
        lines: dict[object, collections.deque[Work]] = {}
        rest, idle_rounds = 0.0, 0
        while lines or not (self._is_stopping and self._arrivals.empty()):
            while not self._arrivals.empty() or not (lines or self._is_stopping):
                if (work := self._arrivals.get()) is not None:
                    lines.setdefault(work.line, collections.deque()).append(work)
                del work  # Or its tensors would live until the next arrives.
            seconds = max(_GLANCE_SECONDS, min(rest, _LONGEST_REST_SECONDS))
            began = time.thread_time()
            idle_rounds += 1
            for name in sorted(lines, key=lambda name: name is not None):  # Collectives first.
                line = lines[name]
                while line and self._advance(line[0], seconds):
                    line.popleft()
                    seconds = idle_rounds = 0
                seconds = 0
                if not line:
                    del lines[name]
            rest = _REST_PER_ROUND * (time.thread_time() - began) if idle_rounds >= 2 else 0

    def _advance(self, work: Work, seconds: float) -> bool:
        if not work.advance(seconds):
            return False
        running = [each for each in self._callbacks if not each.ended.is_set]
        self._callbacks = running + work.run_callbacks()
        self._unfinished.discard(work)
        return True


def _is_under_way(message: Work) -> bool:
    return message.receive is None or message.receive.is_matched
