"""One rank of a job that forms groups while something is amiss."""
import contextlib
import os
import signal
import threading
import time
import zlib
from datetime import timedelta
from types import SimpleNamespace
from typing import Callable

import pytest
import torch
import torch.distributed as dist
from this_rank import CASE, RANK, SHORT, SIZE, hear, ones, tell

import weft
from weft.torch_backend import rendezvous

dist.init_process_group("weft", device_id=torch.device("cpu", 0) if CASE == "with_a_bound_device" else None)
dist.barrier()
tell(f"ready {RANK}")


def with_a_bound_device() -> None:
    dist.new_group([0])
    dist.all_reduce(total := ones(), group=dist.init_device_mesh("cpu", [SIZE, 1]).get_group(0))
    assert total.eq(SIZE).all()


def after_a_change_of_folder() -> None:
    folder, os.environ["WEFT_SOCKET"] = os.path.split(os.environ["WEFT_SOCKET"])
    for each in folder, "/":
        os.chdir(each)
        dist.barrier(dist.new_group(timeout=timedelta(seconds=30)))


def without_a_rank(ending: Callable[[], None]) -> None:
    if RANK == 2:
        hear("ready 0"), hear("ready 1")
        return ending()
    with pytest.raises(weft.PeerLostError, match="rank 2"):
        dist.new_group()
    time.sleep(RANK)  # Long enough for the other to look for losses.
    dist.barrier(dist.new_group([0, 1]))


def after_a_death() -> None:
    without_a_rank(lambda: os._exit(0))


def after_a_departure() -> None:
    without_a_rank(dist.destroy_process_group)


def after_a_second_death() -> None:
    if RANK == 2:
        hear("ready 0"), hear("ready 1")
        os._exit(0)
    with pytest.raises(weft.PeerLostError, match="rank 2"):
        dist.barrier()
    if RANK == 1:
        os._exit(0)
    with pytest.raises(weft.PeerLostError, match="rank 1"):
        dist.new_group([0, 1])


def beside_a_rank_that_has_done_its_part() -> None:
    """Rank 1 forms the group and leaves, and only then does rank 2 confirm it."""
    def unpack_late(packed: bytes) -> bytes:
        hear("left")
        time.sleep(2)  # Long enough for rank 0 to look for losses.
        return zlib.decompress(packed)

    if RANK == 2:
        rendezvous.zlib = SimpleNamespace(decompress=unpack_late)
    group = dist.new_group()
    if RANK == 1:
        dist.destroy_process_group()
        return tell("left")
    dist.send(ones(), 0, group) if RANK == 2 else dist.recv(ones(), 2, group)


def interrupted_without_a_daemon() -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    hear("out")
    for form in dist.new_group, lambda: dist.split_group(split_ranks=[[0]]):
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            form()
    tell("given up")


def short_timeout_without_a_daemon() -> None:
    """With so many groups, the next would share a connection if it had their timeout."""
    groups = [dist.group.WORLD, *(dist.new_group() for _ in range(8))]
    tell("formed")
    hear("out")
    works = [dist.barrier(group, async_op=True) for group in groups]
    with pytest.raises(weft.UnavailableError):
        dist.new_group(timeout=SHORT)
    tell("given up")
    assert all(work.wait() for work in works)


def places_are_left_for_other_jobs() -> None:
    others = []
    with contextlib.suppress(weft.UnavailableError):
        while True:
            others.append(weft.connect())
    for _ in range(5):
        others.pop().close()
    for minutes in range(10, 20):
        dist.barrier(dist.new_group(timeout=timedelta(minutes=minutes)))
    tell("formed")
    hear("connected")


globals()[CASE]()
