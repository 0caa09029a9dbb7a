"""One rank of two. Rank 1 is started, leaves work unfinished and ends as the case's three words say."""
import atexit
import code
import functools
import signal
import sys
import threading
import time
from datetime import timedelta
from typing import Callable

last_words: list[Callable[[], object]] = []
atexit.register(lambda: [each() for each in last_words])  # Before any of PyTorch's or Weft's.

import pytest  # noqa: E402
import torch  # noqa: E402
import torch.distributed as dist  # noqa: E402
from this_rank import CASE, RANK, SIZE, hear, ones, tell  # noqa: E402

import weft  # noqa: E402

METHOD, WORK, ENDING = CASE.split()


def start_work(later: dist.ProcessGroup) -> Callable[[], torch.Tensor]:
    tensor = ones().to_sparse() if WORK == "sparse" else ones()
    work = dist.barrier(async_op=True) if WORK == "callback" else dist.all_reduce(tensor, async_op=True)
    if WORK == "callback":
        work = work.get_future().then(lambda _: dist.all_reduce(tensor, group=later))
    return lambda: (work.wait(), tensor.to_dense())[1]


def returns() -> None:
    pass


def returns_after_printing_an_error() -> None:
    code.InteractiveInterpreter().runsource("1 / 0")


def destroys() -> None:
    dist.destroy_process_group()


def destroys_by_calling_its_handler() -> None:
    def clean_up(*_: object) -> None:
        destroys()

    signal.signal(signal.SIGUSR1, clean_up)
    clean_up()


def destroys_after_trying_receives() -> None:
    for tag, source in enumerate([None, 0]):
        with pytest.raises(RuntimeError, match="goes on"):
            dist.irecv(ones(), source, tag=tag).wait(timedelta(milliseconds=10))
    destroys()


def raises() -> None:
    last_words.append(dist.barrier)  # It must not meet the other rank's.
    raise KeyError("on purpose")


def raises_and_destroys_at_exit() -> None:
    atexit.register(dist.destroy_process_group)
    raise KeyError("on purpose")


def leave_by(handler: Callable[..., object]) -> None:
    signal.signal(signal.SIGUSR1, handler)
    signal.raise_signal(signal.SIGUSR1)


def partial_handler() -> None:
    def clean_up(*arguments: object) -> None:
        del arguments
        destroys()

    leave_by(functools.partial(clean_up, "anything"))


def object_as_handler() -> None:
    class Cleaner:
        def __call__(self, number: int, _frame: object) -> None:
            signal.signal(number, signal.SIG_DFL)
            destroys()

    leave_by(Cleaner())


def returns_beside_a_computing_thread() -> None:
    class SlowToFree:
        def __del__(self, sleep: Callable[[float], None] = time.sleep) -> None:
            sleep(0.5)  # So that the thread runs while Python finalizes.

    def compute(matrix: torch.Tensor) -> None:
        while True:
            matrix.mm(matrix)

    threading.Thread(target=compute, args=[torch.ones(300, 300)], daemon=True).start()
    vars(sys)["slow_to_free"] = SlowToFree()


def run(_index: int = 0) -> None:
    dist.init_process_group("weft")
    later = dist.new_group()
    dist.all_reduce(ones().to_sparse())
    dist.barrier(later)
    if RANK == 1:
        hear("met")
        # One that is taken to have called sys.exit() then fails the other at once.
        sys.modules["weft.torch_backend.exits"]._LONGEST_WAIT_AFTER_SYS_EXIT_SECONDS = 0
        last_words.append(lambda: start_work(later)) if WORK == "late" else start_work(later)
        tell("ending")
        return globals()[ENDING]()
    tell("met")
    hear("ending")
    if ENDING.startswith(("returns", "destroys")):
        time.sleep(1.5)
        assert start_work(later)().eq(SIZE).all()
    else:
        with pytest.raises(weft.AbortedError, match="on purpose" if "raises" in ENDING else "unfinished"):
            dist.recv(ones(), 1)


if __name__ == "__main__":
    run() if METHOD == "plain" or RANK == 0 else torch.multiprocessing.start_processes(run, start_method=METHOD)
