"""Operations in flight, as PyTorch sees them."""

import functools
from datetime import timedelta
from typing import Any, Callable, Iterable, Sequence, cast

import torch
import torch.distributed as dist

from .. import Error, MismatchError, StillPendingError, TimedOutError
from .callbacks import Callbacks, await_callbacks, is_called_by_autograd
from .calls import Call, Channel
from .inbox import Receive
from .latch import Latch
from .steps import Pause


def _show_in_profiler(name: str, inputs: Sequence[torch.Tensor]) -> torch.futures.Future | None:
    """Begins an event like Gloo's, if a profiler runs. Completing the future ends it."""
    if not torch.autograd._profiler_enabled():
        return None
    ended: torch.futures.Future = torch.futures.Future()
    event = torch.autograd._record_function_with_args_enter(f"weft:{name}", *inputs)
    torch.ops.profiler._call_end_callbacks_on_jit_fut._RecordFunction(event, ended)
    return ended


class Work(dist.Work):
    """Ends when all its calls have, and `finish` has put their results in place.

    `calls` may be a generator that starts them in the channel `steps_in`. That group is aborted if
    anything fails, since the other ranks might wait there in vain. Messages that go the same way
    have the same `line`, and collectives have none.
    """

    def __init__(
        self,
        name: str,
        inputs: Sequence[torch.Tensor],
        calls: Iterable[Call | Pause | Receive],
        outputs: Sequence[torch.Tensor],
        timeout: float,
        finish: Callable[[], object] | None = None,
        *,
        steps_in: Channel | None = None,
        line: object = None,
    ) -> None:
        super().__init__()
        self.line = line
        self.is_message = line is not None
        self.receive: Receive | None = None
        self.send: Call | None = None
        #: Whether the script's last wait for it was interrupted, or ran out.
        self.is_abandoned = False
        self.ended = Latch()
        self._callbacks_due: list[Callbacks] = []
        self._steps_in = steps_in
        self._name = name
        self._timeout = timeout
        self._calls = iter(calls)
        self._awaited: Call | Pause | Receive | None = None
        self._tensors = list(outputs)
        self._finish = finish
        self._error: Error | None = None
        self._profiled = _show_in_profiler(name, inputs)

    def wait(self, timeout: timedelta | None = None) -> bool:
        seconds = timeout.total_seconds() if timeout else None
        try:
            self._ask(seconds or 0)
            self.ended.wait(seconds)
        finally:
            self.is_abandoned = not self.ended.is_set
        if not self.is_completed():
            raise StillPendingError(f"the operation has not ended after {timeout}, and goes on")
        return True

    def is_completed(self) -> bool:
        """Raises if it has failed, since a script that polls might ask nothing else."""
        self._ask(0)
        if not self.ended.is_set:
            return False
        if self._error is not None:
            raise self._error
        return True

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._tensors

    def source_rank(self) -> int:
        if self.receive is None:
            raise ValueError("only a receive has a source rank")
        self.wait()
        return cast(int, self.receive.sender)

    _source_rank = source_rank

    def get_future(self) -> torch.futures.Future:
        # A message may wait for what this thread does next, so nothing must wait for it.
        is_ordered = not self.is_message and not is_called_by_autograd()
        if is_ordered:
            await_callbacks()
        self._ask(0)
        callbacks = Callbacks(self.result, self._timeout)
        self._callbacks_due.append(callbacks)
        if self.ended.is_set and self._claim(callbacks):
            callbacks.run_here()
        elif is_ordered:
            callbacks.hold_this_thread_back()
        return callbacks.future

    def advance(self, seconds: float) -> bool:
        """Sleeps at most this long for one call. Returns whether the work has ended."""
        while (call := self._next_call()) is not None:
            if not call.done(seconds):
                return False
            self._awaited, seconds = None, 0
            self._attempt(call.wait)
        if self._error is None and self._finish is not None:
            self._attempt(self._finish)
        if self._profiled is not None:
            self._profiled.set_result(None)
        self.ended.set()
        return True

    def run_callbacks(self) -> list[Callbacks]:
        """Once it has ended. Returns those that it has set going."""
        claimed = [each for each in list(self._callbacks_due) if self._claim(each)]
        for callbacks in claimed:
            callbacks.run_apart()
        return claimed

    def _claim(self, callbacks: Callbacks) -> bool:
        try:
            self._callbacks_due.remove(callbacks)
        except ValueError:
            return False
        return True

    def _ask(self, seconds: float) -> None:
        if (message := self.receive or self.send) is not None:
            message.ask(seconds)

    def _next_call(self) -> Call | Pause | Receive | None:
        if self._awaited is None:
            if self._steps_in is not None:
                self._steps_in.timeout = self._timeout
            self._awaited = self._attempt(lambda: next(self._calls, None))
        return self._awaited

    def _attempt(self, action: Callable):
        """Returns what `action` does, or None if it fails. Only the first failure is kept."""
        try:
            return action()
        except Exception as error:
            if self._error is None:
                self._fail(error)
            return None

    def _fail(self, error: Exception) -> None:
        if isinstance(error, TimedOutError):
            # With the word that callers look for in the errors of other backends.
            error = TimedOutError(f"{self._name} has reached its timeout and failed: {error}")
        elif isinstance(error, MismatchError):
            error = MismatchError(f"{self._name} is not what another rank has called: {error}")
        elif not isinstance(error, Error):
            error = Error(f"{self._name} has failed: {error!r}")
        self._error = error
        if self._steps_in is not None:
            self._steps_in.group.abort(str(error))


def _failure_of(work: dist.Work) -> Error | None:
    try:
        work.is_completed()
    except Error as error:
        return error
    return None


@functools.cache
def make_failures_visible() -> None:
    """Makes is_success() and exception() true of this backend's work, and changes no other's.

    A script is handed a wrapper in C++, which passes is_completed() on to Python. These two it
    answers from a field that Python cannot set, so that they would always say that all went well.
    """
    is_success, exception = dist.Work.is_success, dist.Work.exception
    wrapper: Any = dist.Work
    wrapper.is_success = lambda work: _failure_of(work) is None and is_success(work)
    wrapper.exception = lambda work: _failure_of(work) or exception(work)
