"""A wrong call gets an error that says what is wrong, and harms no other job."""
from pathlib import Path

import numpy as np
import pytest

from c_api import (ABORTED, AUTO, FLOAT32, INVALID, MISMATCH, PEER_LOST, PENDING, SUM, TIMED_OUT,
                   UNAVAILABLE, Library, check_sum, failure_of, wait_all)
from fabrics import Fabric


def expect(status, words, action):
    failure = failure_of(action)
    assert failure.status == status and words in str(failure), failure


@pytest.fixture(name="fabric")
def fabric_with_a_bystander(fabric, library):
    bystanders = library.form(fabric, [0, 1, 2, 3])
    yield fabric
    check_sum(bystanders)


def test_a_daemon_that_is_not_running(library, tmp_path):
    expect(UNAVAILABLE, "weft up", lambda: library.connect(tmp_path / "socket"))


def test_wrong_arguments_leave_the_group_usable(fabric, library):
    ranks = library.form(fabric, [0, 2])
    rank, client = ranks[0], ranks[0].client
    array = np.zeros(100, np.float32)
    freed, short = client.share(array), client.share(array[:50])
    client.free(freed)

    def allreduce(source=array, count=100, element=FLOAT32, reduction=SUM, algorithm=AUTO):
        return lambda: rank.start("allreduce", source, array, count, element, reduction, algorithm)

    expect(INVALID, "freed", allreduce(freed))
    expect(INVALID, "was given one of 200", allreduce(short))
    expect(INVALID, "null", allreduce(None))
    expect(INVALID, "usable host memory", allreduce(4096))
    expect(INVALID, "too large", allreduce(count=2**62))
    expect(INVALID, "element type", allreduce(element=256))
    expect(INVALID, "reduction", allreduce(reduction=-1))
    expect(INVALID, "algorithm", allreduce(algorithm=99))
    expect(INVALID, "rank 2", lambda: rank.send(array, 2))
    expect(INVALID, "rank -1", lambda: rank.broadcast(array, -1))
    expect(INVALID, "listed twice", lambda: rank.subset([0, 0]))
    expect(INVALID, "already freed", lambda: client.free(freed))
    expect(INVALID, "no host9", lambda: client.join(client.draw_id(), 0, [0, 9]))
    expect(INVALID, "connected to host0", lambda: client.join(client.draw_id(), 0, [1, 0]))
    expect(INVALID, "all zeros", lambda: client.join(bytes(16), 0, [0]))

    request = rank.send(short, 1)
    expect(INVALID, "still uses", lambda: client.free(short))
    wait_all([request, ranks[1].receive(array[:50], 0)])
    expect(INVALID, "already been released", request.wait)
    client.free(short)
    check_sum(ranks)


def test_requests_about_files_are_bounded(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    ranks = library.form(fabric, [0, 2])
    (source := tmp_path / "source").touch()
    sends = [ranks[0].client.send_file("one", 2, source, "one") for _ in range(1024)]
    expect(INVALID, "1024 requests", lambda: ranks[0].client.ask_file("one", 2))
    check_sum(ranks)
    wait_all(sends)


def test_an_id_forms_one_group(fabric, library):
    client, other = (library.connect(fabric.socket(0)) for _ in range(2))
    group_id = client.draw_id()
    rank = client.join(group_id, 0, [0, 0])
    expect(MISMATCH, "another size or list of hosts", lambda: other.join(group_id, 2, [0, 0, 0]))
    expect(INVALID, "already joined", lambda: other.join(group_id, 0, [0, 0]))
    rank.leave()
    expect(INVALID, "already joined", lambda: client.join(group_id, 0, [0, 0]))


@pytest.mark.parametrize("odd_rank", [1, 3], ids=["on one host", "between hosts"])
@pytest.mark.parametrize("difference", ["size", "type", "collective"])
def test_ranks_that_disagree(fabric, library, odd_rank, difference):
    ranks = library.form(fabric, [0, 0, 1, 2], timeout=20)
    inputs = [np.arange(8000, dtype=np.int32) for _ in ranks]

    def start(each):
        array = inputs[each.rank]
        if each.rank != odd_rank:
            return each.allreduce(array, array)
        if difference == "collective":
            return each.alltoall(array, array)
        odd = array[:-1] if difference == "size" else array.view(np.float32)
        return each.allreduce(odd, odd)

    words = {"size": "7999 int32", "type": "float32", "collective": "alltoall"}[difference]
    for request in [start(each) for each in ranks]:
        expect(MISMATCH, words, request.wait)
    assert all(np.array_equal(array, np.arange(8000)) for array in inputs)


def test_a_late_rank_that_names_another_root(fabric, library):
    """The root has sent all its bytes by then, and must still hear of the mistake."""
    ranks = library.form(fabric, [0, 1, 2], timeout=20)
    wait_all([each.barrier() for each in ranks])
    arrays = [np.full(1000, each.rank, dtype=np.int32) for each in ranks]
    first, second = (each.broadcast(arrays[each.rank], 1) for each in ranks[1:])
    assert second.wait(1) == first.wait(0) == PENDING
    for request in ranks[0].broadcast(arrays[0], 0), first, second:
        expect(MISMATCH, "from rank 0", request.wait)


@pytest.mark.parametrize("hosts, words",
                         [([0, 2, 0], "rank 2 on host0"), ([0, 2, 1], "host1 has rank 2")])
@pytest.mark.parametrize("is_first", [True, False], ids=["first call", "later call"])
def test_a_rank_that_never_arrives(fabric, library, hosts, words, is_first):
    *arrived, absent = library.form(fabric, hosts, timeout=3)
    if not is_first:  # In a first collective it is the opening barrier that times out.
        wait_all([each.barrier() for each in (*arrived, absent)])
    # A rank's own host knows more about it than the others do, and must get to say so.
    for request in [each.barrier() for each in arrived]:
        expect(TIMED_OUT, words, request.wait)


@pytest.mark.parametrize("is_first", [True, False], ids=["first call", "later call"])
def test_a_late_rank_is_named_though_another_host_times_out_first(
        fabric: Fabric, library: Library, is_first: bool) -> None:
    ranks = library.form(fabric, [0, 2, 0], timeout=5)
    if not is_first:
        wait_all([each.barrier() for each in ranks])
    early = ranks[1].barrier()
    assert early.wait(1) == PENDING
    for request in ranks[0].barrier(), early:
        expect(TIMED_OUT, "rank 2 on host0", request.wait)


def test_an_abort_reaches_ranks_that_wait_for_anything(fabric, library):
    ranks = library.form(fabric, [0, 0, 1, 2])
    requests = [ranks[0].barrier(), ranks[2].barrier(), ranks[3].receive(np.zeros(1), 0)]
    ranks[3].abort("out of data")
    for action in [request.wait for request in requests] + [lambda: ranks[1].barrier().wait()]:
        expect(ABORTED, "rank 3 on host2 aborted its group: out of data", action)


def test_a_rank_that_leaves_too_soon(fabric, library):
    ranks = library.form(fabric, [0, 2, 2])
    requests = [ranks[0].barrier(), ranks[1].barrier()]
    ranks[2].leave()
    for request in requests:
        expect(PEER_LOST, "rank 2 on host2 left", request.wait)

    ranks = library.form(fabric, [0, 2, 3])
    requests = [ranks[0].barrier(), ranks[1].barrier()]
    ranks[1].leave()
    for request in requests:
        expect(ABORTED, "rank 1 on host2 left", request.wait)
