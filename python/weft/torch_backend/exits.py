"""What the end of the script does with work that is unfinished.

A script that has run to its end has done its part, and other ranks may still need its last work. One
that calls sys.exit() may have given up on work that will never end. Python does not tell an exit
handler the status, so every such script gets a short while.
"""

import dis
import functools
import math
import os
import sys
import threading
from types import FrameType

from .. import _endings
from . import extension

_LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS = 10.0


@functools.cache
def close_groups_at_exit(process: int) -> None:
    # The main thread's outermost frame will show how the script has ended.
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None and frame.f_back is not None:
        frame = frame.f_back
    _endings.register(functools.partial(_close_groups, process, [frame] if frame else []))


def _close_groups(process: int, outermost_frames: list[FrameType]) -> None:
    has_returned = _endings.has_child_returned() or all(map(_has_returned, outermost_frames))
    outermost_frames.clear()  # Or the script's variables would be freed late.
    if os.getpid() != process:
        return
    error, close_all = _endings.uncaught_error(), extension.load().close_all
    if error is not None:
        return close_all(f"it raised {error!r}" if isinstance(error, Exception) else None, 0.0)
    try:
        close_all(None, math.inf if has_returned else _LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS)
    except BaseException:  # Such as Ctrl-C.
        close_all(None, 0.0)
        raise


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("RETURN_VALUE", "RETURN_CONST")
