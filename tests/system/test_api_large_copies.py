"""A large call in ordinary memory holds one copy at most: its input passes through a few frames of shared memory."""
import ctypes
import mmap
import os
import re
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, AUTO, BFLOAT16, INVALID, OK, PENDING, RING, SUM, UNAVAILABLE, Library, Rank, Request, failure_of, wait_all
from fabrics import PATIENCE, wait_for
from test_api_faults import restart

MEBIBYTE = 1 << 20
COUNT = 96 * MEBIBYTE // 4 + 12_348  # No whole number of slices or of packets.
FRAMES_MIB = 40  # The most that these tests allow for the frames and the scratch.


def input_of(rank: int, count: int = COUNT) -> Any:
    """No two slices are alike, so one that is read from the wrong frame shows."""
    return np.arange(count, dtype=np.int32) * np.int32(2 * rank + 1) + np.int32(rank)


def shared_files() -> set[str]:
    return {path for each in os.listdir("/proc/self/fd") if "memfd:weft " in os.path.realpath(path := f"/proc/self/fd/{each}")}


class WatchedGroup:
    """Ranks with a client each, and the most shared memory that any of them has held."""

    def __init__(self, library: Library, fabric: Any, hosts: list[int]) -> None:
        others = shared_files()
        self.ranks = library.form(fabric, hosts)
        self.files = shared_files() - others
        self.most_mebibytes = 0

    def mebibytes(self) -> int:
        return max(os.stat(file).st_blocks >> 11 for file in self.files)

    def wait(self, requests: list[Request]) -> None:
        for request in requests:
            while request.wait(0.005) == PENDING:
                self.most_mebibytes = max(self.most_mebibytes, self.mebibytes())


@pytest.fixture
def gigabit(make_fabric: Any) -> Any:
    """Two hosts take most of a second to sum COUNT elements on it."""
    return make_fabric("--link-rate", "1Gbps")


@pytest.mark.parametrize(("hosts", "algorithm"), [([0, 2], AUTO), ([0, 1, 2, 3], RING), ([0, 2, 0], AUTO)])
def test_every_call_of_a_loop_holds_one_copy(gigabit: Any, library: Library, hosts: list[int], algorithm: int) -> None:
    group = WatchedGroup(library, gigabit, hosts)
    for _ in range(3):
        arrays = [input_of(each.rank) for each in group.ranks]
        expected = sum(arrays)
        group.wait([each.allreduce(array, array, algorithm=algorithm) for each, array in zip(group.ranks, arrays)])
        assert all(np.array_equal(array, expected) for array in arrays)
    assert group.most_mebibytes < 96 + FRAMES_MIB


Start = Callable[[Rank, Any, Any], Request]
OTHER_CALLS: dict[str, tuple[Start, Callable[[int, list[Any]], Any]]] = {
    "all-reduce": (Rank.allreduce, lambda _, inputs: sum(inputs)),
    "reduce-scatter": (Rank.reduce_scatter, lambda rank, inputs: np.split(sum(inputs), 2)[rank]),
    "all-to-all": (Rank.alltoall, lambda rank, inputs: np.concatenate([np.split(each, 2)[rank] for each in inputs])),
    "all-gather": (Rank.allgather, lambda _, inputs: np.concatenate(inputs)),
}


@pytest.mark.parametrize("name", OTHER_CALLS)
def test_other_collectives_hold_only_their_output_and_outlast_a_restart(gigabit: Any, library: Library, name: str) -> None:
    start, result_of = OTHER_CALLS[name]
    group = WatchedGroup(library, gigabit, [0, 2])
    inputs = [input_of(rank) for rank in range(2)]
    expected = [result_of(rank, inputs) for rank in range(2)]
    outputs = [np.zeros_like(each) for each in expected]
    requests = list(map(start, group.ranks, inputs, outputs))
    time.sleep(0.15)
    restart(gigabit, 0)
    group.wait(requests)
    assert all(map(np.array_equal, outputs, expected))
    assert all(np.array_equal(each, input_of(rank)) for rank, each in enumerate(inputs))
    # The owner's operands wait in 32 MiB of scratch.
    besides = {"all-reduce": 0, "reduce-scatter": 32, "all-to-all": -48, "all-gather": 0}[name]
    assert group.most_mebibytes < outputs[0].nbytes // MEBIBYTE + besides + FRAMES_MIB


def test_a_call_that_waits_for_a_late_rank_has_copied_little(gigabit: Any, library: Library) -> None:
    group = WatchedGroup(library, gigabit, [0, 2])
    arrays = [input_of(0), np.zeros(COUNT, np.int32)]
    request = group.ranks[0].broadcast(arrays[0], 0)
    assert request.wait(0.5) == PENDING
    assert group.mebibytes() < FRAMES_MIB
    wait_all([group.ranks[1].broadcast(arrays[1], 0), request])
    assert np.array_equal(arrays[1], input_of(0))


@pytest.mark.parametrize(("hosts", "algorithm"), [([0, 2], AUTO), ([0, 1, 2], RING), ([0, 1, 2, 0], AUTO)])
def test_daemons_are_killed_all_through_a_call(gigabit: Any, library: Library, hosts: list[int], algorithm: int) -> None:
    ranks = library.form(gigabit, hosts)
    arrays = [input_of(each.rank) for each in ranks]
    expected = sum(arrays)
    requests = [each.allreduce(array, array, algorithm=algorithm) for each, array in zip(ranks, arrays)]
    kills = 0
    while kills < 12 and (is_pending := requests[0].wait(0.1 * (kills % 4)) == PENDING):
        restart(gigabit, hosts[kills % len(hosts)])
        kills += 1
    wait_all(requests[not is_pending:])
    assert kills >= 2
    assert all(np.array_equal(array, expected) for array in arrays)


def test_a_call_that_fails_at_any_point_leaves_its_whole_input_or_its_whole_result(gigabit: Any, library: Library) -> None:
    inputs = [input_of(rank) for rank in range(2)]
    expected = sum(inputs)
    seconds, has_succeeded = 0.0, False
    while not has_succeeded:
        ranks = library.form(gigabit, [0, 2])
        arrays = [each.copy() for each in inputs]
        requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
        time.sleep(seconds)
        ranks[1].abort("a test")
        for request, array, given in zip(requests, arrays, inputs):
            status = library.raw.weft_wait(request.handle, -1.0)
            has_succeeded |= status == 0
            assert status in (0, ABORTED)
            assert np.array_equal(array, given if status else expected)
        for each in ranks:
            each.client.close()
        seconds = 1.4 * seconds + 0.03


def test_a_frozen_daemon_leaves_the_input_intact(gigabit: Any, library: Library) -> None:
    ranks = library.form(gigabit, [0, 2])
    arrays = [input_of(each.rank) for each in ranks]
    requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
    assert requests[0].wait(0.3) == PENDING
    daemon = gigabit.pid("host0")
    os.kill(daemon, signal.SIGSTOP)
    try:
        library.call("group_set_timeout", ranks[0].handle, 1.0)
        ranks[0].receive(np.zeros(1), 1)
        assert failure_of(requests[0].wait).status == UNAVAILABLE
        assert np.array_equal(arrays[0], input_of(0))
        arrays[0][:] = -1
    finally:
        os.kill(daemon, signal.SIGCONT)
    ranks[0].client.close()
    status = library.raw.weft_wait(requests[1].handle, -1.0)
    assert np.array_equal(arrays[1], input_of(1) if status else input_of(0) + input_of(1))
    assert (arrays[0] == -1).all()


def test_a_page_that_cannot_be_written_leaves_the_input_intact(fabric: Any, library: Library) -> None:
    ranks = library.form(fabric, [0, 0])
    arrays = [np.frombuffer(mmap.mmap(-1, 4 * COUNT, mmap.MAP_PRIVATE), np.int32), input_of(1)]
    arrays[0][:] = input_of(0)
    page = ctypes.c_void_p(arrays[0].ctypes.data + 77 * MEBIBYTE)
    assert ctypes.CDLL(None).mprotect(page, mmap.PAGESIZE, mmap.PROT_READ) == 0
    requests = [each.allreduce(array, array) for each, array in zip(ranks, arrays)]
    assert failure_of(requests[0].wait).status == INVALID
    assert np.array_equal(arrays[0], input_of(0))


def test_later_calls_may_overwrite_an_input_that_is_still_to_be_read(gigabit: Any, library: Library) -> None:
    ranks = library.form(gigabit, [0, 2])
    inputs = [input_of(each.rank) for each in ranks]
    sums = [np.zeros_like(each) for each in inputs]
    message = input_of(7)
    first = [ranks[0].allreduce(inputs[0], sums[0]), ranks[0].receive(inputs[0], 1)]
    ranks[1].send(message, 0).wait()  # Its rank joins the all-reduce only afterwards.
    wait_for(lambda: np.array_equal(inputs[0], message), "the message")
    second = [ranks[1].allreduce(inputs[1], sums[1]), ranks[1].broadcast(inputs[1], 0), ranks[0].broadcast(inputs[0], 0)]
    wait_all(first + second)
    assert all(np.array_equal(each, input_of(0) + input_of(1)) for each in sums)
    assert np.array_equal(inputs[1], message)


@pytest.mark.parametrize(("gibibytes", "is_shared"), [(14, False), (26, False), (26, True)])
def test_a_huge_all_reduce_is_planned(fabric: Any, library: Library, gibibytes: int, is_shared: bool) -> None:
    """Its peers never come, so it touches little."""
    rank = library.form(fabric, [0, 1, 2, 3])[0]
    if is_shared:
        source, target = (library.make("alloc", rank.client.handle, gibibytes << 30) for _ in range(2))
    else:
        source = target = np.frombuffer(mmap.mmap(-1, gibibytes << 30, mmap.MAP_PRIVATE), np.uint8)
    request = rank.start("allreduce", source, target, gibibytes << 29, BFLOAT16, SUM, AUTO)
    assert request.wait(0.2) == PENDING
    rank.abort("a test")
    assert failure_of(request.wait).status == ABORTED


def test_no_pages_are_moved_for_a_slow_link(fabric: Any, library: Library) -> None:
    [rank] = library.form(fabric, [0])
    source, target = (rank.client.share(input_of(0, 4 * MEBIBYTE)) for _ in range(2))
    for _ in range(4):
        rank.allreduce(source, target).wait()
        time.sleep(0.1)
    is_automatic = "[never]" not in Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled").read_text()
    assert is_automatic or re.search(r"ShmemPmdMapped: +0 kB", Path(f"/proc/{fabric.pid('host0')}/smaps_rollup").read_text())


@pytest.mark.parametrize("overtaken", ["input", "output"])
@pytest.mark.parametrize("part", [100_003, COUNT // 3])
def test_a_receive_overtakes_an_all_to_all_with_a_large_own_part(gigabit: Any, library: Library, part: int, overtaken: str) -> None:
    ranks = library.form(gigabit, [0, 2, 0])
    inputs = [input_of(rank, 3 * part) for rank in range(3)]
    expected = np.array(inputs).reshape(3, 3, -1).transpose(1, 0, 2).reshape(3, -1)
    outputs, passed_on = np.zeros_like(expected), np.zeros(3 * part, np.int32)
    buffer = (inputs[1] if overtaken == "input" else outputs[1])[part // 2:-7]  # Before the own part, in it and after.
    requests = [ranks[1].alltoall(inputs[1], outputs[1]), ranks[1].send(outputs[1], 2), ranks[1].receive(buffer, 0)]
    assert ranks[0].send(message := input_of(7, len(buffer)), 1).wait(PATIENCE) == OK
    wait_all(requests + [ranks[rank].alltoall(inputs[rank], outputs[rank]) for rank in (0, 2)] + [ranks[2].receive(passed_on, 1)])
    assert np.array_equal(buffer, message) and np.array_equal(passed_on, expected[1])
    if overtaken == "output":
        expected[1, part // 2:-7] = message
    assert np.array_equal(outputs, expected)
