"""One rank of a job that is watched through PyTorch's flight recorder and its profiler."""
import pickle
import time
from collections.abc import Callable

import pytest
import torch
import torch.distributed as dist
from this_rank import CASE, RANK, SHORT, group_with, hear, ones, tell
from torch._C._distributed_c10d import WorkResult
from torch.nn.parallel import DistributedDataParallel

import weft

dist.init_process_group("weft")


def await_record(states: list[str]) -> int:
    """Returns the number of the last collective that has completed."""
    while True:
        dump = pickle.loads(torch._C._distributed_c10d._dump_fr_trace(backend="weft"))
        if [each["state"] for each in dump["entries"]] == states:
            return max(int(each["last_completed_collective"]) for each in dump["pg_status"].values())
        time.sleep(0.01)


def flight_recorder_tells_how_far_a_rank_got() -> None:
    dist.all_reduce(ones())
    dist.send(ones(), 1) if RANK == 0 else dist.recv(ones(), 0)
    first = await_record(["completed"] * 2)
    assert first >= 0
    hear("recorded") if RANK else None
    nobody_waits = dist.all_reduce(ones(), async_op=True)
    if RANK == 0:
        assert await_record(["completed", "completed", "scheduled"]) == first
        tell("recorded")
    assert await_record(["completed"] * 3) > first
    assert nobody_waits.get_future_result().wait() == WorkResult.SUCCESS.value
    message = dist.irecv(ones(), 0) if RANK else dist.isend(ones(), 1)
    assert message.get_future_result().wait() == WorkResult.SUCCESS.value


def result_of_a_failure() -> None:
    work = dist.all_reduce(torch.ones(RANK + 1), group=dist.new_group(), async_op=True)
    assert work.get_future_result().wait() == WorkResult.COMM_ERROR.value
    with pytest.raises(weft.MismatchError):
        work.wait()
    group = group_with(SHORT)
    if RANK == 0:
        assert dist.all_reduce(ones(), group=group, async_op=True).get_future_result().wait() == WorkResult.TIMEOUT.value
        tell("timed out")
    hear("timed out")


def profile_of(step: Callable[[], object], lateness: float) -> tuple[float, float]:
    """Seconds of waiting and of transfer, when the last rank comes so long after all the others."""
    last = dist.get_world_size() - 1
    dist.barrier()
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
        tell(f"profiling {lateness} {RANK}")
        for rank in range(last + 1):
            hear(f"profiling {lateness} {rank}")
        time.sleep(lateness if RANK == last else 0)
        step()
    whole, waiting, transfer = (
        sum(event.time_range.elapsed_us() for event in profile.events() if event.name == f"weft:{name}") / 1e6
        for name in ("all_reduce", "waiting_for_peers", "transfer"))
    assert waiting + transfer == pytest.approx(whole, rel=0.1)
    return waiting, transfer


def profiler_shows_waiting_apart_from_transfer() -> None:
    model = DistributedDataParallel(torch.nn.Linear(512, 512, bias=False))
    on_the_link = 512 * 512 * 4 * 8 / 100e6
    for lateness, step in (3, lambda: dist.all_reduce(torch.ones(512, 512))), (
                           3.5, lambda: model(torch.ones(512)).sum().backward()):
        waiting, transfer = profile_of(step, lateness)
        assert transfer > 0.8 * on_the_link
        assert (waiting > lateness / 2) == (RANK < dist.get_world_size() - 1), (waiting, transfer)


globals()[CASE]()
