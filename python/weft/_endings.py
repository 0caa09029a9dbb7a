"""What must be done when the process ends, lest it count as a dead rank.

A child that multiprocessing has forked ends by os._exit(), which runs no atexit handler. It does run
that package's finalizers, and then waits for its threads.
"""

import atexit
import multiprocessing.process
import os
import sys
import threading
from multiprocessing import get_start_method, parent_process, util
from typing import Callable

_handlers: dict[Callable[[], None], int] = {}  # With the process that registered each.
_children_hooked: set[int] = set()

# By process, once a forked child's function has ended: what it raised.
_child_endings: dict[int, BaseException | None] = {}


def register(handler: Callable[[], None]) -> None:
    """As with atexit, the latest runs first."""
    atexit.register(handler)
    process = os.getpid()
    if parent_process() is None or get_start_method(allow_none=True) == "spawn":
        return
    _handlers[handler] = process
    if process not in _children_hooked:
        _children_hooked.add(process)
        util.Finalize(None, _end_child, exitpriority=0)


def unregister(handler: Callable[[], None]) -> None:
    atexit.unregister(handler)
    _handlers.pop(handler, None)


def uncaught_error() -> BaseException | None:
    """Only in a handler. What has ended the script, unless that was sys.exit()."""
    if os.getpid() in _child_endings:
        error = _child_endings[os.getpid()]
        return None if isinstance(error, SystemExit) else error
    is_interactive = hasattr(sys, "ps1")
    return None if is_interactive else getattr(sys, "last_value", None)


def has_child_returned() -> bool:
    """Only in a handler. Whether this is a forked child whose function has run to its end."""
    return os.getpid() in _child_endings and _child_endings[os.getpid()] is None


def _end_child() -> None:
    if os.getpid() in _handlers.values():
        _child_endings[os.getpid()] = _raised_by_child()
        threading.Thread(target=_run_handlers, name="weft exit", daemon=False).start()


def _raised_by_child() -> BaseException | None:
    """A child that was forked in an except clause is still handling its parent's error."""
    _, error, trace = sys.exc_info()
    is_own = trace is not None and trace.tb_frame.f_globals is vars(multiprocessing.process)
    return error if is_own else None


def _run_handlers() -> None:
    # As at any exit, other threads end first: they may still be using their groups.
    ended = {threading.current_thread()}
    while others := {each for each in threading.enumerate() if not each.daemon} - ended:
        for thread in others:
            thread.join()
        ended |= others
    for handler, process in reversed(list(_handlers.items())):
        if process == os.getpid():
            handler()
