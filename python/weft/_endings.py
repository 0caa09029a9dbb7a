"""How the process has ended, and what must then be done lest it count as a dead rank.

A child that multiprocessing has forked ends by os._exit(), which runs no atexit handler. It does run
that package's finalizers, and then waits for its threads. One that it has spawned always ends by
sys.exit(), so only those finalizers can see how its function did.
"""

import atexit
import dis
import functools
import multiprocessing.process
import os
import sys
import threading
import traceback
from multiprocessing import parent_process, util
from types import FrameType
from typing import Callable, cast

from ._library import library

_Handler = Callable[[], None]


def register(handler: _Handler) -> None:
    """As with atexit, the latest runs first."""
    atexit.register(handler)
    _ending(os.getpid()).handlers[handler] = None


def unregister(handler: _Handler) -> None:
    atexit.unregister(handler)
    _ending(os.getpid()).handlers.pop(handler, None)


def register_last(handler: _Handler) -> None:
    """It runs after all exit handlers, whenever they were registered."""
    # Once it has called them all, atexit drops their arguments.
    atexit.register(id, _CalledWhenDropped(handler))
    ending = _ending(os.getpid())
    ending.handlers = {handler: None} | ending.handlers


def fail_at_exit() -> None:
    """An exit with 0 becomes one with 1."""
    library().weft_fail_at_exit()
    _ending(os.getpid()).must_fail = True


def has_ended() -> bool:
    """Whether the script, or the function of a child of multiprocessing, is over."""
    return _ending(os.getpid()).is_known or not threading.main_thread().is_alive()


def uncaught_error() -> BaseException | None:
    """Only once it has ended. What has ended it, unless that was sys.exit()."""
    return _ending(os.getpid()).settled().error


def has_returned() -> bool:
    """Only once it has ended. Whether it has run to its end."""
    return _ending(os.getpid()).settled().has_returned


class _CalledWhenDropped:
    def __init__(self, handler: _Handler) -> None:
        self._handler = handler

    def __del__(self) -> None:
        self._handler()


class _Ending:
    def __init__(self) -> None:
        self.handlers: dict[_Handler, None] = {}
        self.is_known = self.has_returned = self.must_fail = False
        self.error: BaseException | None = None
        frame = _frame_of_script()
        stack = [each for each, _ in traceback.walk_stack(frame)] if frame else []
        if parent_process() is None:
            self._frames = stack[-1:]  # It will show how the script has ended.
        else:
            self._frames = [each for each in stack if _runs_a_child(each)][:1]
            start_once = util.Finalize(None, self._start_handlers, exitpriority=0)
            if util.is_exiting():  # type: ignore[attr-defined]
                start_once()  # The function has left a thread behind, and the finalizers have run.
            util.Finalize(None, self._end_child, exitpriority=0)
        atexit.register(self.settled)  # Or the frame would keep the script's variables for too long.

    def settled(self) -> "_Ending":
        if not self.is_known:
            is_interactive = hasattr(sys, "ps1")
            # Python also keeps an error that was only printed. That one has not left the script's frame.
            trace = getattr(sys, "last_traceback", None)
            error = sys.last_value if trace and trace.tb_frame in self._frames and not is_interactive else None
            self._record(error, all(map(_has_returned, self._frames)))
        return self

    def _record(self, error: BaseException | None, has_returned: bool) -> None:
        self.error, self.has_returned, self.is_known, self._frames = error, has_returned, True, []

    def _end_child(self) -> None:
        self._record(_raised_by_child(), all(each.f_locals.get("exitcode") == 0 for each in self._frames))

    def _start_handlers(self) -> None:
        """By now the main thread is in the child's own frames, in whichever greenlet that was forked."""
        frame = sys._current_frames().get(threading.main_thread().ident or 0)
        children = [each for each, _ in traceback.walk_stack(frame) if _runs_a_child(each)] if frame else []
        if children and _is_forked(children[0]):
            threading.Thread(target=self._run_handlers, args=children[:1], name="weft exit", daemon=False).start()

    def _run_handlers(self, child: FrameType) -> None:
        # As at any exit, other threads end first: they may still be using their groups.
        ended = {threading.current_thread()}
        while others := {each for each in threading.enumerate() if not each.daemon} - ended:
            for thread in others:
                thread.join()
            ended |= others
        exits_with_0 = child.f_locals.get("exitcode", 1) % 256 == 0
        if not self.is_known:
            self._record(None, exits_with_0)
        for handler in reversed(list(self.handlers)):
            handler()
        if self.must_fail and exits_with_0:
            util._flush_std_streams()  # type: ignore[attr-defined]
            os._exit(1)


@functools.cache
def _ending(_process: int) -> _Ending:
    return _Ending()


def _frame_of_script() -> FrameType | None:
    """Each greenlet has a stack of its own, and the script's is that of the first."""
    if "greenlet" in sys.modules and threading.current_thread() is threading.main_thread():
        first = sys.modules["greenlet"].getcurrent()
        while first.parent is not None:
            first = first.parent
        if (frame := first.gr_frame) is not None:  # It has none while it runs.
            return cast(FrameType, frame)
    return sys._current_frames().get(threading.main_thread().ident or 0)


def _runs_a_child(frame: FrameType) -> bool:
    return frame.f_globals is vars(multiprocessing.process) and frame.f_code.co_name == "_bootstrap"


def _is_forked(child: FrameType) -> bool:
    """The start method cannot tell: it is that of the child's own children."""
    callers = [each.f_code.co_name for each, _ in traceback.walk_stack(child)]
    return callers[2:3] != ["spawn_main"]


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("RETURN_VALUE", "RETURN_CONST")


def _raised_by_child() -> BaseException | None:
    """A child that was forked in an except clause is still handling its parent's error."""
    _, error, trace = sys.exc_info()
    if trace is None or not _runs_a_child(trace.tb_frame):
        return None
    if not isinstance(error, SystemExit):
        return error
    # torch.multiprocessing catches what the function raises, and then exits with a status.
    cause = error.__context__ if error.code else None
    caught_in = cause.__traceback__.tb_frame if cause is not None and cause.__traceback__ else None
    return cause if any(frame is caught_in for frame, _ in traceback.walk_tb(trace)) else None
