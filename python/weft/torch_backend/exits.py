"""What the end of the script does with work that is unfinished.

A script that has run to its end has done its part, and other ranks may still need its last work. One
that calls sys.exit() may have given up on work that will never end. Python does not tell an exit
handler the status, so every such script gets a short while.
"""

import functools
import math
import os

from .. import _endings
from . import extension

_LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS = 10.0


@functools.cache
def close_groups_at_exit(process: int) -> None:
    """The script's own exit handlers may need them. But after an error, their calls would meet others."""
    _endings.register_last(functools.partial(_close_groups, process))
    _endings.register(lambda: _close_groups(process) if _endings.uncaught_error() is not None else None)


def terms() -> tuple[str | None, float]:
    """For leaving a group now: why to abort it, if at all, and for how long its work may first go on."""
    if not _endings.has_ended():
        return None, math.inf
    if (error := _endings.uncaught_error()) is not None:
        return f"it raised {error!r}" if isinstance(error, Exception) else None, 0.0
    return None, math.inf if _endings.has_returned() else _LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS


@functools.cache
def _close_groups(process: int) -> None:
    if os.getpid() != process:
        return
    close_all = extension.load().close_all
    try:
        close_all(*terms())
    except BaseException:  # Such as Ctrl-C.
        close_all(None, 0.0)
        raise
