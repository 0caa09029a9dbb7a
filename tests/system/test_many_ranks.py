"""Large calls of hosts with several ranks, whose sums and copies the daemon's helper threads make."""
import multiprocessing
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from c_api import PENDING, Library, wait_all
from fabrics import PATIENCE
from test_api_faults import restart

COUNT = (12 << 20) // 4 + 1_234
HOSTS = [0, 2, 0, 0, 2, 0, 2]


def input_of(rank: int) -> Any:
    return np.arange(COUNT, dtype=np.int32) * np.int32(2 * rank + 1) + np.int32(rank)


TOTAL = sum(map(input_of, range(len(HOSTS))))


@pytest.fixture
def gigabit(make_fabric: Any) -> Any:
    """An all-reduce takes a tenth of a second on it."""
    return make_fabric("--link-rate", "1Gbps", "--lanes", str(2 if len(os.sched_getaffinity(0)) > 3 else 1))


def test_ranks_in_either_memory_get_every_result_through_restarts(gigabit: Any, library: Library) -> None:
    ranks = library.form(gigabit, HOSTS)
    part = COUNT // len(HOSTS)
    for step in range(4):
        def place(rank: Any, array: Any, step: int = step) -> Any:
            return rank.client.share(array) if (rank.rank + step) % 3 == 0 else array

        inputs, in_place, broadcast = ([place(each, input_of(each.rank)) for each in ranks] for _ in range(3))
        summed, gathered, scattered = ([place(each, np.zeros(size, np.int32)) for each in ranks] for size in (COUNT, COUNT, part))
        requests = [request for each in ranks for own in [each.rank] for request in (
            each.allreduce(inputs[own], summed[own]), each.allreduce(in_place[own], in_place[own]),
            each.reduce_scatter(inputs[own], scattered[own]), each.allgather(inputs[own][:part], gathered[own]),
            each.broadcast(broadcast[own], step))]
        for kill in range(2 * step):
            time.sleep(0.05)
            restart(gigabit, 2 * (kill % 2))
        wait_all(requests)
        parts = np.concatenate([input_of(each.rank)[:part] for each in ranks])
        assert all(np.array_equal(each, TOTAL) for each in summed + in_place)
        assert np.array_equal(np.concatenate(scattered), TOTAL)
        assert all(np.array_equal(each, parts) for each in gathered)
        assert all(np.array_equal(each, input_of(step)) for each in broadcast)


def be_rank(library_path: Path, socket: Path, group: bytes, rank: int, is_shared: bool, pipe: Connection) -> None:
    library = Library(library_path)
    own = library.connect(socket).join(group, rank, HOSTS)
    array = own.client.share(input_of(rank)) if is_shared else input_of(rank)
    request = own.allreduce(array, array)
    pipe.send("started")
    request.wait()
    pipe.send(bool(np.array_equal(array, TOTAL)))


@contextmanager
def call_with_one_rank_apart(fabric: Any, library: Library, apart: int, is_shared: bool) -> Iterator[tuple[Any, ...]]:
    """That rank's process and pipe, and the other ranks' requests and tensors."""
    clients = [library.connect(fabric.socket(host)) for host in HOSTS]
    group = clients[0].draw_id()
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    process = context.Process(target=be_rank, args=(library.path, fabric.socket(HOSTS[apart]), group, apart, is_shared, theirs))
    process.start()
    try:
        ranks = [client.join(group, rank, HOSTS) for rank, client in enumerate(clients) if rank != apart]
        arrays = {each.rank: each.client.share(input_of(each.rank)) if each.rank % 2 else input_of(each.rank) for each in ranks}
        assert ours.poll(PATIENCE) and ours.recv() == "started"
        yield process, ours, [each.allreduce(arrays[each.rank], arrays[each.rank]) for each in ranks], arrays
    finally:
        process.kill()
        process.join()
        for client in clients:
            client.close()


@pytest.mark.parametrize(("apart", "is_shared"), [(0, False), (3, True)])
def test_a_rank_that_dies_at_any_point_leaves_the_others_their_input_or_the_result(
        gigabit: Any, library: Library, apart: int, is_shared: bool) -> None:
    seconds, has_succeeded = 0.0, False
    while not has_succeeded:
        with call_with_one_rank_apart(gigabit, library, apart, is_shared) as (process, _, requests, arrays):
            time.sleep(seconds)
            process.kill()
            for request, (rank, array) in zip(requests, arrays.items()):
                status = library.raw.weft_wait(request.handle, -1.0)
                has_succeeded |= status == 0
                assert np.array_equal(array, input_of(rank) if status else TOTAL)
                array[:] = -1
            time.sleep(0.02)
            assert all((array == -1).all() for array in arrays.values())
        seconds = 2 * seconds + 0.03


@pytest.mark.parametrize(("apart", "is_shared"), [(0, True), (3, False)])
def test_a_rank_that_is_paused_again_and_again_costs_only_time(gigabit: Any, library: Library, apart: int, is_shared: bool) -> None:
    with call_with_one_rank_apart(gigabit, library, apart, is_shared) as (process, pipe, requests, arrays):
        while requests:
            os.kill(process.pid, signal.SIGSTOP)
            if requests[0].wait(0.03) != PENDING:
                del requests[0]
            os.kill(process.pid, signal.SIGCONT)
            time.sleep(0.002)
        assert all(np.array_equal(array, TOTAL) for array in arrays.values())
        assert pipe.poll(PATIENCE) and pipe.recv()


def test_helpers_run_on_the_ranks_cores_and_not_for_small_calls(gigabit: Any, library: Library) -> None:
    allowed = os.sched_getaffinity(0)
    if len(allowed) < 3:
        pytest.skip("helpers need two cores besides the lane's")
    ranks = library.form(gigabit, [0, 0, 0])
    daemon, core = gigabit.pid("host0"), {max(allowed)}

    def threads_on_that_core_after(count: int) -> int:
        wait_all([each.allreduce(input_of(0)[:count], outputs[each.rank][:count]) for each in ranks])
        return sum(os.sched_getaffinity(int(thread)) == core for thread in os.listdir(f"/proc/{daemon}/task"))

    outputs = [input_of(0) for _ in ranks]
    os.sched_setaffinity(0, core)
    try:
        assert threads_on_that_core_after(1000) == 0
        assert threads_on_that_core_after(COUNT) == 1
    finally:
        os.sched_setaffinity(0, allowed)
