"""Operations in flight, as PyTorch sees them."""

import atexit
import threading
from datetime import timedelta
from typing import Callable, Iterable, Sequence

import torch
import torch.distributed as dist

from .. import Group, Request, StillPendingError, TimedOutError

# While a finisher sleeps on one piece of work, it notices others this late at most.
_GLANCE_SECONDS = 0.002

_this_thread = threading.local()


def _show_in_profiler(name: str, inputs: Sequence[torch.Tensor]) -> torch.futures.Future | None:
    """Begins an event like Gloo's, if a profiler runs. Completing the future ends it."""
    if not torch.autograd._profiler_enabled():
        return None
    ended: torch.futures.Future = torch.futures.Future()
    event = torch.autograd._record_function_with_args_enter(f"weft:{name}", *inputs)
    torch.ops.profiler._call_end_callbacks_on_jit_fut._RecordFunction(event, ended)
    return ended


class Work(dist.Work):
    """Ends when all its requests have, and `finish` has put their results in place.

    `requests` may be a generator that starts them in the group `steps_in`. That group is aborted if
    anything fails, since the other ranks might wait there in vain.
    """

    def __init__(
        self,
        name: str,
        inputs: Sequence[torch.Tensor],
        requests: Iterable[Request],
        outputs: Sequence[torch.Tensor],
        finish: Callable[[], object] | None = None,
        *,
        steps_in: Group | None = None,
    ) -> None:
        super().__init__()
        self.finisher: Finisher | None = None
        self.find_source: Callable[[], int] | None = None
        self.steps_in = steps_in
        self._name = name
        self._requests = iter(requests)
        self._awaited: Request | None = None
        self._tensors = list(outputs)
        self._finish = finish
        self._error: Exception | None = None
        self._ended = threading.Event()
        self._lock = threading.Lock()
        self._triggers: list[torch.futures.Future] = []
        self._profiled = _show_in_profiler(name, inputs)

    def wait(self, timeout: timedelta | None = None) -> bool:
        self._end_if_in_callback()
        if not self._ended.wait(timeout.total_seconds() if timeout else None):
            raise StillPendingError(f"the operation has not ended after {timeout}, and goes on")
        if self._error is not None:
            raise self._error
        return True

    def is_completed(self) -> bool:
        return self._ended.is_set()

    def is_success(self) -> bool:
        return self._error is None

    def exception(self) -> Exception | None:
        return self._error

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._tensors

    def source_rank(self) -> int:
        if self.find_source is None:
            raise ValueError("only a receive has a source rank")
        self.wait()
        return self.find_source()

    _source_rank = source_rank

    def get_future(self) -> torch.futures.Future:
        self._end_if_in_callback()
        # C++ callers, such as DistributedDataParallel, do not see an error that is put into a future
        # by set_exception(). They do see one that a callback raises.
        trigger: torch.futures.Future = torch.futures.Future()
        future = trigger.then(lambda _: self.result())
        with self._lock:
            if not self._ended.is_set():
                self._triggers.append(trigger)
                return future
        trigger.set_result(None)
        return future

    def advance(self, seconds: float) -> bool:
        """Sleeps at most this long for one request. Returns whether the work has ended."""
        if self._ended.is_set():
            return True
        while (request := self._next_request()) is not None:
            if not request.done(seconds):
                return False
            self._awaited, seconds = None, 0
            self._attempt(request.wait)
        if self._error is None and self._finish is not None:
            self._attempt(self._finish)
        if self._profiled is not None:
            self._profiled.set_result(None)
        with self._lock:
            self._ended.set()
        while self._triggers:
            self._triggers.pop().set_result(None)
        return True

    def _next_request(self) -> Request | None:
        if self._awaited is None:
            self._awaited = self._attempt(lambda: next(self._requests, None))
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
        self._error = error
        if self.steps_in is not None:
            self.steps_in.abort(str(error))

    def _end_if_in_callback(self) -> None:
        # A future's callbacks run on the finisher, and some, like PowerSGD's, wait for more work.
        if getattr(_this_thread, "finisher", None) is self.finisher:
            self.finisher.end_now(self)


class Finisher:
    """A thread that ends one group's work, whether or not anybody waits for it.

    Collectives end in the order in which they began. Messages end in any order, since a receive may
    be posted long before its send.
    """

    def __init__(self) -> None:
        self._collectives: list[Work] = []
        self._messages: list[Work] = []
        self._changed = threading.Condition()
        self._stopping = False
        self._thread = threading.Thread(target=self._run, name="weft", daemon=True)
        self._thread.start()
        # A thread that is inside PyTorch when the interpreter ends takes the process down.
        atexit.register(self.stop)

    def add(self, work: Work, *, is_message: bool = False) -> Work:
        work.finisher = self
        with self._changed:
            (self._messages if is_message else self._collectives).append(work)
            self._changed.notify()
        return work

    def end_now(self, work: Work) -> None:
        """Ends one piece of work out of turn. Only on this finisher's own thread."""
        # Steps must still be started in the same order as on the other ranks.
        earlier = []
        if work.steps_in is not None and not work.is_completed():
            earlier = self._collectives[: self._collectives.index(work)]
        for each in [*(each for each in earlier if each.steps_in is not None), work]:
            while not each.advance(_GLANCE_SECONDS):
                pass

    def stop(self) -> None:
        """Returns once all work has ended."""
        with self._changed:
            self._stopping = True
            self._changed.notify()
        if self._thread is not threading.current_thread():
            self._thread.join()
        atexit.unregister(self.stop)

    def _run(self) -> None:
        _this_thread.finisher = self
        while True:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._collectives or self._messages or self._stopping
                )
                candidates = [(self._collectives, work) for work in self._collectives[:1]]
                candidates += [(self._messages, work) for work in self._messages]
            if not candidates:
                return
            for index, (queue, work) in enumerate(candidates):
                if work.advance(_GLANCE_SECONDS if index == 0 else 0):
                    queue.remove(work)
