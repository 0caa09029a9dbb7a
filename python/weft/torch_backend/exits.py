"""How long the end of the script waits for work that is unfinished.

A script that has run to its end has done its part, and other ranks may still need its last work. One
that calls sys.exit() may have given up on work that will never end. Python does not tell an exit
handler the status, so every such script gets a short while.
"""

import atexit
import dis
import functools
import math
import signal
import sys
import threading
import time
import traceback
from types import FrameType

from .._endings import has_child_returned

_LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS = 10

_outermost_frames: set[FrameType] = set()


@functools.cache
def note_script() -> None:
    """Keeps the main thread's outermost frame, which will show how the script has ended."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None and frame.f_back is not None:
        frame = frame.f_back
    if frame is not None:
        _outermost_frames.add(frame)
        atexit.register(_outermost_frames.clear)  # Or the script's variables would be freed late.


@functools.cache
def deadline_for_last_work() -> float:
    """Only in an exit handler. All groups share it, since they end one after another."""
    if has_child_returned() or all(map(_has_returned, _outermost_frames)):
        return math.inf
    return time.monotonic() + _LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS


def is_in_a_signal_handler() -> bool:
    handlers = {getattr(signal.getsignal(each), "__code__", None) for each in signal.valid_signals()}
    return any(frame.f_code in handlers for frame, _ in traceback.walk_stack(sys._getframe()))


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("RETURN_VALUE", "RETURN_CONST")
