"""What the backend asks about the Python that has called it."""

import signal
import sys
import traceback

# Their callbacks only convert and divide.
_PYTORCHS_PLAIN_HOOKS = "torch.distributed.algorithms.ddp_comm_hooks.default_hooks"


def callbacks_may_start_collectives() -> bool:
    """Those of the future that is being taken. If not, any number of futures may be in flight.

    That is certain only where no code of the script's can get hold of the future: when backward()
    has called DistributedDataParallel, and that has called no hook but one of PyTorch's plain ones.
    """
    frame = sys._getframe().f_back
    while frame is not None and frame.f_globals.get("__name__") == _PYTORCHS_PLAIN_HOOKS:
        frame = frame.f_back
    return frame is None or frame.f_code.co_name != "_engine_run_backward"


def is_giving_up() -> bool:
    """Whether an error is unwinding this thread, or it is in a signal handler."""
    error = sys.exc_info()[1]
    if error is not None and not (isinstance(error, SystemExit) and not error.code):
        return True
    handlers = {getattr(signal.getsignal(each), "__code__", None) for each in signal.valid_signals()}
    return any(frame.f_code in handlers for frame, _ in traceback.walk_stack(sys._getframe()))
