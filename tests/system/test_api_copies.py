"""Ordinary memory is copied beside the transfer, and neither a failure nor a restart shows it."""
import os
import signal
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, PENDING, RING, UNAVAILABLE, Library, Request, failure_of, wait_all
from fabrics import wait_for
from test_api_faults import restart

VALUES = np.arange(1, 1 + (3 << 20), dtype=np.int32)


@pytest.fixture
def slow_fabric(make_fabric: Any) -> Any:
    """An all-reduce of VALUES takes two seconds on it."""
    return make_fabric("--link-rate", "50Mbps")


def await_first_output(array: Any, request: Request) -> None:
    wait_for(lambda: (array[::4096] != VALUES[::4096]).any(), "part of the output")
    assert request.wait(0.0) == PENDING


@pytest.mark.parametrize("fault", ["abort", "frozen daemon"])
def test_a_failure_restores_an_input_that_was_partly_overwritten(slow_fabric: Any, library: Library, fault: str) -> None:
    ranks = library.form(slow_fabric, [0, 2])
    arrays = [VALUES.copy() for _ in ranks]
    requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
    daemon = slow_fabric.pid("host0")
    await_first_output(arrays[0], requests[0])
    if fault == "abort":
        ranks[1].abort("a test")
    else:
        os.kill(daemon, signal.SIGSTOP)
        library.call("group_set_timeout", ranks[0].handle, 1.0)
        ranks[0].receive(np.zeros(1), 1)
    try:
        assert failure_of(requests[0].wait).status == (ABORTED if fault == "abort" else UNAVAILABLE)
    finally:
        os.kill(daemon, signal.SIGCONT)
    np.testing.assert_array_equal(arrays[0], VALUES)


@pytest.mark.parametrize("is_frozen", [False, True], ids=["running", "frozen"])
@pytest.mark.parametrize("parting", ["disconnect", "group_destroy", "prepare_exit"])
def test_a_rank_that_leaves_has_its_input_back_at_once(slow_fabric: Any, library: Library, parting: str,
                                                       is_frozen: bool) -> None:
    ranks = library.form(slow_fabric, [0, 2])
    arrays = [VALUES.copy() for _ in ranks]
    requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
    daemon, client = slow_fabric.pid("host0"), ranks[0].client
    await_first_output(arrays[0], requests[0])
    os.kill(daemon, signal.SIGSTOP if is_frozen else signal.SIGCONT)
    try:
        {"disconnect": client.close, "group_destroy": ranks[0].leave,
         "prepare_exit": lambda: library.call("prepare_exit", client.handle)}[parting]()
        assert np.array_equal(arrays[0], VALUES)
        arrays[0][:] = 0
    finally:
        os.kill(daemon, signal.SIGCONT)
    for request in requests[parting == "disconnect":]:
        assert failure_of(request.wait).status == ABORTED
    assert not arrays[0].any()


def test_restarted_daemons_resume_over_a_partly_overwritten_input(slow_fabric: Any, library: Library) -> None:
    ranks = library.form(slow_fabric, [0, 2, 0])
    arrays = [VALUES.copy() for _ in ranks]
    requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
    await_first_output(arrays[0], requests[0])
    for host in (0, 2):
        restart(slow_fabric, host)
    wait_all(requests)
    np.testing.assert_array_equal(arrays, [3 * VALUES] * 3)


@pytest.mark.parametrize("restarted", [0, 2])
def test_a_single_large_call_needs_one_copy(make_fabric: Any, library: Library, restarted: int) -> None:
    def shared_files() -> set[str]:
        return {path for each in os.listdir("/proc/self/fd")
                if "memfd:weft " in os.path.realpath(path := f"/proc/self/fd/{each}")}

    fabric = make_fabric("--link-rate", "250Mbps")
    receiver = library.connect(fabric.socket(2))
    others = shared_files()
    sender = library.connect(fabric.socket(0))
    [file] = shared_files() - others
    group_id = sender.draw_id()
    ranks = [client.join(group_id, rank, [0, 2]) for rank, client in enumerate([sender, receiver])]
    values = np.arange(16 << 20, dtype=np.int32)
    arrays = [values.copy() for _ in ranks]
    held = []

    def mebibytes_held() -> int:
        held.append(os.stat(file).st_blocks >> 11)
        return held[-1]

    first = ranks[0].allreduce(arrays[0], arrays[0], algorithm=RING)
    wait_for(lambda: mebibytes_held() >= 64, "the whole copy")
    second = ranks[1].allreduce(arrays[1], arrays[1], algorithm=RING)
    assert first.wait(0.7) == PENDING
    restart(fabric, restarted)
    while first.wait(0.01) == PENDING:
        mebibytes_held()
    second.wait()
    assert all(np.array_equal(array, 2 * values) for array in arrays)
    assert max(held) < 110 and mebibytes_held() < 4


def test_two_ranks_swap_large_tensors_in_place(fabric: Any, library: Library) -> None:
    ranks = library.form(fabric, [0, 0])
    arrays = [VALUES * (1 + each.rank) for each in ranks]
    wait_all([start(array, 1 - each.rank) for each, array in zip(ranks, arrays) for start in (each.send, each.receive)])
    assert np.array_equal(arrays, [2 * VALUES, VALUES])


def test_a_rank_sends_a_large_tensor_to_itself(fabric: Any, library: Library) -> None:
    [rank] = library.form(fabric, [0])
    target = np.zeros_like(VALUES)
    wait_all([rank.receive(target, 0), rank.send(VALUES, 0)])
    np.testing.assert_array_equal(target, VALUES)


def test_an_all_to_all_copies_its_own_part_straight_across(slow_fabric: Any, library: Library) -> None:
    def mebibytes_shared() -> int:
        paths = [f"/proc/self/fd/{each}" for each in os.listdir("/proc/self/fd")]
        return sum(os.stat(path).st_blocks for path in paths if "memfd:weft " in os.path.realpath(path)) >> 11

    before = mebibytes_shared()
    ranks = library.form(slow_fabric, [0, 2, 0])
    inputs = np.array([VALUES * (rank + 1) for rank in range(3)]).reshape(3, 3, -1)
    there, back = np.zeros_like(inputs), inputs.copy()
    requests = [each.alltoall(back[rank], there[rank]) for rank, each in enumerate(ranks)]
    requests += [each.broadcast(back[rank, 1, :16], 0) for rank, each in enumerate(ranks)]
    wait_for(lambda: there[0, 1, ::4096].any(), "part of the output")
    restart(slow_fabric, 0)
    wait_all(requests)
    assert mebibytes_shared() - before < 60  # Of 72 in all.
    np.testing.assert_array_equal(there, inputs.transpose(1, 0, 2))
