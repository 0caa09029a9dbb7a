"""What a rank passes to itself needs no second place in shared memory."""
import mmap
import time
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, PENDING, Library, Rank, Request, check_sum, failure_of, wait_all
from test_api_faults import restart
from test_api_large_copies import MEBIBYTE, WatchedGroup, input_of

LARGE = 12 * MEBIBYTE // 4 + 1237


def start_rooted(rank: Rank, kind: str, own: Any, whole: Any, root: int) -> Request:
    whole = whole if rank.rank == root else None
    return rank.start(kind, *((own, whole) if kind == "gather" else (whole, own)), own.size, INT32, root)


@pytest.mark.parametrize("kind", ["gather", "scatter"])
def test_a_roots_own_part_goes_straight_across(fabric: Any, library: Library, kind: str) -> None:
    for hosts, root, count in [([0], 0, LARGE), ([0, 2], 1, LARGE), ([0, 2], 0, 70_001), ([0, 2, 0], 2, 200_003), ([0, 2, 3], 1, LARGE)]:
        group = WatchedGroup(library, fabric, hosts)
        expected = np.array([input_of(rank, count) for rank in range(len(hosts))])
        parts, whole = expected.copy(), expected.copy()
        (whole if kind == "gather" else parts).fill(0)
        wait_all([start_rooted(each, kind, parts[each.rank], whole, root) for each in group.ranks])
        assert np.array_equal(parts, expected) and np.array_equal(whole, expected)
        assert group.mebibytes() < (len(hosts) - 1) * 4 * count / MEBIBYTE + 8


@pytest.mark.parametrize("count", [70_001, LARGE])
def test_a_root_that_cannot_read_its_own_part_is_refused(fabric: Any, library: Library, count: int) -> None:
    ranks = library.form(fabric, [0, 2])
    unreadable = np.frombuffer(mmap.mmap(-1, 4 * count, prot=0), np.int32)
    assert failure_of(lambda: start_rooted(ranks[0], "gather", unreadable, np.zeros(2 * count, np.int32), 0)).status == INVALID
    check_sum(ranks)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_an_all_gather_holds_only_its_output_and_outlasts_a_restart(make_fabric: Any, library: Library, is_in_place: bool) -> None:
    fabric = make_fabric("--link-rate", "1Gbps")
    group = WatchedGroup(library, fabric, [0, 2, 3])
    expected = np.array([input_of(rank, LARGE) for rank in range(3)])
    outputs = np.array([expected * (np.arange(3) == rank)[:, None] * is_in_place for rank in range(3)])
    inputs = [outputs[rank, rank] if is_in_place else expected[rank].copy() for rank in range(3)]
    requests = list(map(Rank.allgather, group.ranks, inputs, outputs))
    time.sleep(0.05)
    restart(fabric, 2)
    wait_all(requests)
    assert all(np.array_equal(each, expected) for each in outputs)
    assert group.mebibytes() < expected.nbytes // MEBIBYTE + 8


def test_a_failed_all_gather_restores_the_input_that_its_output_covers(make_fabric: Any, library: Library) -> None:
    """The input lies where the other rank's part goes."""
    ranks = library.form(make_fabric("--link-rate", "100Mbps"), [0, 2])
    outputs = np.array([[input_of(rank, LARGE)] * 2 for rank in range(2)])
    requests = [each.allgather(outputs[each.rank, 1 - each.rank], outputs[each.rank]) for each in ranks]
    while outputs[0, 1, 1] == input_of(0, 2)[1]:
        assert requests[0].wait(0.01) == PENDING
    ranks[1].abort("a test")
    for rank, request in enumerate(requests):
        assert failure_of(request.wait).status == ABORTED
        assert np.array_equal(outputs[rank, 1 - rank], input_of(rank, LARGE))
