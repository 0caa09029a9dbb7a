"""An answer holds only for the very ranks that took part, in the very call that they made."""
import ctypes
import shutil
import time

import numpy as np
import pytest

from c_api import MISMATCH, OK, PEER_LOST, RING, TIMED_OUT, Failure, Library, Rank, on_each, wait_all
from fabrics import Fabric, wait_for

pytestmark = pytest.mark.sanitized


@pytest.fixture
def second_library(program, tmp_path):
    """Stands in for a new process: a second copy of libweft.so, which remembers no group id."""
    loaded = Library(shutil.copy(program.with_name("libweft.so"), tmp_path / "libweft-again.so"))
    yield loaded
    loaded.close()


@pytest.fixture(params=[False, True], ids=["daemon restarts", "host is wiped"])
def wipes(request):
    return request.param


def crash(fabric, library, host, ranks, wipes):
    """Kills a daemon and some ranks on its host, so that nobody is told, and starts the daemon."""
    fabric.run("fault", "kill", f"host{host}", *(["--disk", "empty"] if wipes else []))
    wait_for(lambda: fabric.pid(f"host{host}") is None)
    for rank in ranks:
        rank.client.close()
    for saved in fabric.socket(host).parent.glob("state/intents/*/outcomes"):
        saved.unlink()  # A process that is killed saves none.
    if wipes:
        fabric.socket(host).with_name("memberships").unlink(missing_ok=True)
    fabric.run("fault", "heal")
    wait_for(lambda: status_of(lambda: library.connect(fabric.socket(host)).close() or OK) == OK)


def status_of(action):
    try:
        return action()
    except Failure as failure:
        return failure.status


def form(library, fabric, hosts, timeout=20):
    clients = [library.connect(fabric.socket(host)) for host in hosts]
    group_id = clients[0].draw_id()
    return group_id, [each.join(group_id, rank, hosts, timeout) for rank, each in enumerate(clients)]


def test_a_rank_that_rejoins_in_mid_sum_is_refused(make_fabric, library, second_library, wipes):
    fabric = make_fabric("--link-rate", "50Mbps")
    hosts = [0, 1, 2, 3]
    group_id, ranks = form(library, fabric, hosts)
    ones = np.ones(2 << 20, np.int32)
    outputs = [each.client.share(np.zeros_like(ones)) for each in ranks]
    requests = [each.allreduce(ones, output) for each, output in zip(ranks, outputs)]
    wait_for(lambda: (outputs[1] == len(hosts)).any(), "the first sums")
    crash(fabric, library, 1, [ranks[1]], wipes)

    again = second_library.connect(fabric.socket(1)).join(group_id, 1, hosts, 20)
    requests[1] = again.allreduce(ones, np.zeros_like(ones))
    assert {status_of(request.wait) for request in requests} <= {PEER_LOST, MISMATCH}


@pytest.mark.parametrize("restarts, reboots", [(1, False), (2, False), (1, True)])
def test_a_rank_that_rejoins_gives_no_second_successor_to_one_that_met_nobody(
        fabric: Fabric, library: Library, second_library: Library, restarts: int, reboots: bool) -> None:
    def shrink(rank: Rank) -> int:
        return status_of(lambda: rank.library.call("group_shrink", rank.handle, 0, 2.0, None, ctypes.byref(ctypes.c_void_p())))

    group_id, (first, second, late) = form(library, fabric, [0, 1, 2])
    fabric.run("fault", "blackhole", "host2-leaf1")
    assert on_each([first, second], shrink) == [OK, OK]
    fabric.run("fault", "blackhole", "host0-leaf0")
    fabric.run("fault", "kill", "host1")
    wait_for(lambda: fabric.pid("host1") is None)
    second.client.close()
    if reboots:
        (fabric.directory / "host1/memberships").unlink()
    fabric.run("fault", "heal", "host1")
    fabric.run("fault", "heal", "host2-leaf1")
    wait_for(lambda: status_of(lambda: library.connect(fabric.socket(1)).close() or OK) == OK)
    again = second_library.connect(fabric.socket(1)).join(group_id, 1, [0, 1, 2], 20)
    if restarts == 2:
        fabric.run("fault", "kill", "host1", "--for", "100ms")
    library.call("group_set_timeout", late.handle, 4.0)
    assert on_each([again, late], shrink) == [MISMATCH, TIMED_OUT]


def test_a_sender_that_rejoins_is_not_answered_for_its_predecessor(fabric, library, second_library,
                                                                   wipes):
    group_id, (sender, receiver) = form(library, fabric, [0, 2])
    messages = [np.zeros(1000, np.int32) for _ in range(2)]
    receives = [receiver.receive(message, 0) for message in messages]
    sender.send(np.full(1000, 1, np.int32), 1).wait()
    crash(fabric, library, 0, [sender], wipes)

    again = second_library.connect(fabric.socket(0)).join(group_id, 0, [0, 2], 20)
    outcomes = [status_of(lambda: again.send(np.full(1000, 2, np.int32), 1).wait()) for _ in range(2)]
    assert OK not in outcomes
    assert receives[0].wait() == OK and (messages[0] == 1).all()
    assert status_of(receives[1].wait) in (PEER_LOST, MISMATCH) and not messages[1].any()


def test_a_rank_that_rejoins_beside_a_survivor_is_refused(fabric, library, second_library, wipes):
    hosts = [0, 0, 2]
    group_id, ranks = form(library, fabric, hosts)
    ones = np.ones(1000, np.int32)
    wait_all(each.allreduce(ones, np.zeros_like(ones)) for each in ranks)
    crash(fabric, library, 0, [ranks[1]], wipes)

    again = second_library.connect(fabric.socket(0)).join(group_id, 1, hosts, 20)
    assert status_of(again.allreduce(ones, np.zeros_like(ones)).wait) == PEER_LOST


@pytest.mark.parametrize("turn", range(4))
def test_neighbours_that_both_rejoin_get_no_sum_of_their_predecessors(fabric, library, second_library, turn):
    """A ring passes one element from host to host, and in one of the turns it begins at `first`.
    The host that feeds `first` is late, and the only one that knew `second` is paused."""
    hosts = [0, 1, 2, 3]
    first, second, third, late = hosts[turn:] + hosts[:turn]
    group_id, ranks = form(library, fabric, hosts)
    sums = {host: np.full(1, 1, np.int32) for host in hosts}

    def start(host):
        return ranks[host].allreduce(sums[host], sums[host], algorithm=RING)

    for host in first, second, third:
        start(host)
    time.sleep(0.5)
    for host in first, second:
        crash(fabric, library, host, [ranks[host]], wipes=False)
    requests = [start(late)]
    time.sleep(0.5)
    fabric.run("fault", "pause", f"host{third}")
    for host in first, second:
        ranks[host] = second_library.connect(fabric.socket(host)).join(group_id, host, hosts, 20)
        sums[host] = np.full(1, 100, np.int32)
        requests.append(start(host))
    time.sleep(0.5)
    fabric.run("fault", "heal")
    for host, request in zip((late, first, second), requests):
        if status_of(request.wait) == OK:
            assert sums[host] == 202 or (host == late and sums[host] == 4)


def test_ranks_with_different_roots_do_not_all_succeed(fabric, library):
    """The first pair's opens are lost, so the second pair finishes without having seen them."""
    _, ranks = form(library, fabric, [0, 1, 2, 3])
    wait_all([each.barrier() for each in ranks])  # A first collective would wait for all four.
    buffers = [np.full(200_000, each.rank, np.uint8) for each in ranks]
    fabric.run("fault", "blackhole", "leaf1>host2")
    requests = [ranks[rank].broadcast(buffers[rank], 0) for rank in (0, 1)]
    time.sleep(1)  # Long enough for host1 to ask only now and then.
    fabric.run("fault", "heal")
    requests += [ranks[rank].broadcast(buffers[rank], 2) for rank in (2, 3)]
    assert MISMATCH in [status_of(request.wait) for request in requests]


def test_a_finished_stream_is_remembered_by_its_sender(make_fabric, library):
    fabric = make_fabric("--link-rate", "100Mbps")
    fabric.run("fault", "degrade", "host0>leaf0", "--share", 0.2)
    _, ranks = form(library, fabric, [0, 1, 2], timeout=10)
    inputs = [np.full(3 * (6 << 20), 1 + each.rank, np.uint8) for each in ranks]
    outputs = [np.zeros_like(each) for each in inputs]
    requests = [each.alltoall(inputs[each.rank], outputs[each.rank]) for each in ranks]
    assert requests[1].wait() == OK
    crash(fabric, library, 1, [ranks[1]], wipes=True)
    crash(fabric, library, 0, [], wipes=True)
    assert [requests[0].wait(), requests[2].wait()] == [OK, OK]
    assert all((output.reshape(3, -1).T == [1, 2, 3]).all() for output in outputs)


@pytest.mark.parametrize("hundreds_of_other_operations", [0, 100])
def test_a_sender_that_missed_the_end_is_answered_after_the_receiver_has_gone(
        make_fabric, library, hundreds_of_other_operations):
    fabric = make_fabric("--link-rate", "10Mbps")
    _, (sender, receiver) = form(library, fabric, [0, 1], timeout=15)
    target = receiver.client.share(np.zeros(4096 * 6, np.uint8))
    sender.send(np.ones(1, np.uint8), 1)
    receiver.receive(np.zeros(1, np.uint8), 0).wait()

    # The message waits in the leaf, which leaves time to cut the way back before it has all arrived.
    fabric.run("fault", "degrade", "leaf0>host1", "--share", 0.01)
    sending = sender.send(np.ones_like(target), 1)
    receiving = receiver.receive(target, 0)
    wait_for(target.any, "the first packet")
    fabric.run("fault", "blackhole", "host1>leaf0")
    assert receiving.wait() == OK
    neighbour, = library.form(fabric, [1])
    for _ in range(hundreds_of_other_operations):
        wait_all([neighbour.barrier() for _ in range(100)])
    crash(fabric, library, 1, [receiver], wipes=False)
    assert sending.wait() == OK
