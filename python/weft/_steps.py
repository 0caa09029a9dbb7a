"""Steps and votes, which block in the library for as long as the group's timeout allows."""

import dataclasses
import threading
from concurrent.futures import Future, wait
from ctypes import c_void_p
from typing import Sequence

from ._library import call, library
from ._request import LONGEST_CALL_SECONDS

_STAYED, _LOST_BUT_COUNTED, _LOST = range(3)


@dataclasses.dataclass(frozen=True)
class StepOutcome:
    """The same on every survivor. Ranks are numbered as they were before the step."""

    #: Those whose arrays are in the results.
    contributors: list[int]
    #: The others. A rank that is lost once all have the results is named by the next step.
    lost: list[int]

    @classmethod
    def of(cls, fates: Sequence[int]) -> "StepOutcome":
        return cls(
            [rank for rank, fate in enumerate(fates) if fate != _LOST],
            [rank for rank, fate in enumerate(fates) if fate != _STAYED],
        )


def call_interruptibly(name: str, group: c_void_p, *arguments: object) -> None:
    """Python runs signal handlers only on the main thread, between calls, so another makes this one.

    If a handler raises, the group is aborted, which ends the call.
    """
    if threading.current_thread() is not threading.main_thread():
        return call(name, group, *arguments)
    outcome: Future[None] = Future()

    def make_call() -> None:
        if not outcome.set_running_or_notify_cancel():
            return
        try:
            call(name, group, *arguments)
            outcome.set_result(None)
        except Exception as error:
            outcome.set_exception(error)

    try:
        threading.Thread(target=make_call, name=name).start()
        outcome.result()
    finally:
        outcome.cancel()
        while not outcome.done():  # It still uses the caller's arrays.
            library().weft_group_abort(group, b"it was interrupted")
            wait([outcome], LONGEST_CALL_SECONDS)
