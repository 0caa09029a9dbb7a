"""Runs futures' callbacks, so that the collectives which they start have one order on all ranks.

Ranks match collectives by their order alone. A callback that is added to a finished future runs at
once, in its place in the script. One that is added earlier runs later and on another thread, and
which happens differs between ranks. So a thread that has taken a collective's future starts no other
collective, and takes no other such future, until the callbacks have run. It may compute meanwhile.

Starting its next collective in the background instead would not do: the script might add a callback
after that call, and whether that one's collectives came first would again depend on timing.
"""

import sys
import threading
from typing import Callable

import torch

from .. import TimedOutError
from .latch import Latch

_this_thread = threading.local()


class Callbacks:
    """Those of one future."""

    def __init__(self, result: Callable[[], object], timeout: float) -> None:
        self._trigger: torch.futures.Future = torch.futures.Future()
        # C++ callers, such as DistributedDataParallel, do not see an error that is put into a future
        # by set_exception(). They do see one that a callback raises.
        self.future = self._trigger.then(lambda _: result())
        self.ended = Latch()
        self._begun = Latch()
        self._timeout = timeout
        self.latest_collective = self._begun  # The end of the last that they have started.

    def hold_this_thread_back(self) -> None:
        _this_thread.awaited = self

    def run_here(self) -> None:
        """Only before the future has been handed out."""
        self._begun.set()
        self._trigger.set_result(None)
        self.ended.set()

    def run_apart(self) -> None:
        """On a thread of their own, since a callback may wait for anything."""
        self._begun.set()
        threading.Thread(target=self._run, name="weft callbacks", daemon=True).start()

    def wait(self) -> None:
        # Collectives have timeouts of their own.
        latest = None
        while latest is not self.latest_collective:
            latest = self.latest_collective
            latest.wait()
            if self.ended.wait(self._timeout):
                return
        raise TimedOutError(
            f"the callbacks of an earlier collective have run for {self._timeout:g} s, which is its "
            "timeout: they must not wait for anything that the script does later"
        )

    def _run(self) -> None:
        _this_thread.running = self
        try:
            self._trigger.set_result(None)
            # They may have taken futures too, whose callbacks then count as theirs.
            if (awaited := getattr(_this_thread, "awaited", None)) is not None:
                awaited.ended.wait()
        finally:
            self.ended.set()


def take_turn(ended: Latch) -> None:
    """Before this thread starts a collective, which will set `ended`."""
    await_callbacks()
    if (running := getattr(_this_thread, "running", None)) is not None:
        running.latest_collective = ended


def has_callbacks_due() -> bool:
    """Whether they may yet start collectives, which would come before this thread's next."""
    awaited = getattr(_this_thread, "awaited", None)
    return awaited is not None and not awaited.ended.is_set


def await_callbacks() -> None:
    """Those of the last future that this thread has taken."""
    if (awaited := getattr(_this_thread, "awaited", None)) is not None:
        awaited.wait()
        _this_thread.awaited = None


def is_called_by_autograd() -> bool:
    """Whether C++ inside backward() has called our caller, with no Python in between.

    That is DistributedDataParallel without a hook of the script's. Its callbacks start nothing, so
    all its buckets may be in flight at once.
    """
    caller = sys._getframe(1).f_back
    return caller is not None and caller.f_code.co_name == "_engine_run_backward"
