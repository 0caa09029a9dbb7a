"""A timeout means that nothing advances, and files neither starve a group nor are starved by it."""
import os

import numpy as np
import pytest

from c_api import INVALID, LONG, OK, TIMED_OUT, failure_of, wait_all
from fabrics import wait_for

TIMEOUT = 2
RATE = 20e6 / 8  # In bytes a second. Low enough for two busy cores.


@pytest.fixture(name="fabric")
def slow_fabric(make_fabric):
    return make_fabric("--link-rate", "20Mbps", leaves=2, spines=4, hosts_per_leaf=3)


def test_an_alltoall_may_advance_for_longer_than_its_timeout(fabric, library):
    fabric.run("fault", "degrade", "host3>leaf1", "--share", 0.1)
    ranks = library.form(fabric, list(range(6)), TIMEOUT)
    inputs = [np.full(6 * 400_000, each.rank, np.uint8) for each in ranks]
    outputs = [np.zeros_like(each) for each in inputs]
    wait_all(each.alltoall(inputs[each.rank], outputs[each.rank]) for each in ranks)
    assert all((output.reshape(6, -1).T == np.arange(6)).all() for output in outputs)


def test_operations_may_queue_behind_others_that_advance(fabric, library):
    sender, receiver = library.form(fabric, [0, 3], TIMEOUT)
    message = np.ones(int(RATE / 2), np.uint8)
    sends = [sender.send(message, 1) for _ in range(6 * TIMEOUT)]
    for _ in sends:
        receiver.receive(np.zeros_like(message), 0).wait()
    wait_all(sends)


def test_progress_is_heard_along_a_chain_of_waiting_hosts(fabric, library):
    """The last host of a broadcast is slow to receive, and all the others wait in a barrier."""
    fabric.run("fault", "degrade", "leaf1>host5", "--share", 0.05)
    ranks = library.form(fabric, list(range(6)), TIMEOUT)
    size = int(RATE * 0.05 * 3 * TIMEOUT)
    broadcasts = [each.broadcast(np.ones(size, np.uint8), 0) for each in ranks]
    barriers = []
    for each, broadcast in zip(ranks, broadcasts):
        broadcast.wait()
        barriers.append(each.barrier())
    wait_all(barriers)


def test_other_traffic_does_not_hide_a_rank_that_never_comes(fabric, library):
    first, second = library.form(fabric, [0, 3], TIMEOUT)
    barrier = first.barrier()
    message = np.ones(int(RATE * 30), np.uint8)
    first.send(message, 1)
    second.receive(np.zeros_like(message), 0)
    failure = failure_of(lambda: barrier.wait(10 * TIMEOUT))
    assert failure.status == TIMED_OUT and "host3 has not started it" in str(failure)


def progress_of_files(clients, to_hosts):
    return sum(client.ask_file(str(number), to_host, 60).bytes_saved
               for number, (client, to_host) in enumerate(zip(clients, to_hosts)))


def files_moved_beside_a_message(fabric, library, tmp_path, from_hosts, to_hosts):
    """Counts bytes, not seconds: with equal shares the files would move four times the message."""
    source = tmp_path / "checkpoint"
    source.write_bytes(os.urandom(int(RATE * 20)))
    clients = [library.connect(fabric.socket(host)) for host in from_hosts]
    for number, (client, to_host) in enumerate(zip(clients, to_hosts)):
        client.send_file(str(number), to_host, source, str(number), 60)
    before = wait_for(lambda: progress_of_files(clients, to_hosts), "the files to start")

    sender, receiver = library.form(fabric, [0, 3])
    message = np.ones(int(RATE * 6), np.uint8)
    wait_all([sender.send(message, 1), receiver.receive(np.zeros_like(message), 0)])
    return (progress_of_files(clients, to_hosts) - before) / message.size


@pytest.mark.parametrize("from_hosts, to_hosts", [([0] * 4, [1, 2, 4, 5]), ([1, 2, 4, 5], [3] * 4)],
                         ids=["leaving the sender", "reaching the receiver"])
def test_files_yield_to_a_group_and_still_advance(fabric, library, tmp_path, from_hosts, to_hosts):
    assert 0.02 < files_moved_beside_a_message(fabric, library, tmp_path, from_hosts, to_hosts) < 0.5


def test_files_keep_their_share_of_a_link_that_lanes_divide(make_fabric, library, tmp_path):
    """Their due is a sixteenth of the message, though they use only one of the lanes."""
    fabric = make_fabric("--link-rate", "20Mbps", "--lanes", 6, leaves=2, spines=4, hosts_per_leaf=3)
    assert 0.05 < files_moved_beside_a_message(fabric, library, tmp_path, [0] * 4, [1, 2, 4, 5]) < 0.5


def test_groups_share_a_link_by_weight(fabric, library):
    message = np.ones(int(RATE * 3), np.uint8)
    targets, requests = [], []
    for weight, to_host in ((48, 3), (16, 4)):
        sender, receiver = library.form(fabric, [0, to_host])
        for each in (sender, receiver):
            assert library.call("group_set_weight", each.handle, weight) == OK
        targets.append(receiver.client.share(np.zeros_like(message)))
        requests += [receiver.receive(targets[-1], 0), sender.send(message, 1)]
    requests[0].wait()
    assert 0.2 < np.count_nonzero(targets[1]) / message.size < 0.5
    wait_all(requests[1:])
    assert failure_of(lambda: library.call("group_set_weight", sender.handle, 0)).status == INVALID


@pytest.mark.parametrize("heavy_hosts, timeouts", [
    ([1, 3], (TIMEOUT, TIMEOUT)), ([1, 3], (LONG, TIMEOUT)), ([1, 3], (TIMEOUT, LONG)),
    ([0, 4], (TIMEOUT, TIMEOUT))],
    ids=["at the receiver", "whose timeout is shorter", "or longer", "at the sender"])
def test_a_light_group_with_many_streams_is_slow_but_does_not_time_out(fabric, library, heavy_hosts,
                                                                       timeouts):
    """By weight, each of the light group's streams is due one packet in 40 seconds."""
    heavy = library.form(fabric, heavy_hosts)
    clients = [library.connect(fabric.socket(host)) for host in (0, 3)]
    group_id = clients[0].draw_id()
    light = [client.join(group_id, rank, [0, 3], timeouts[rank])
             for rank, client in enumerate(clients)]
    for ranks, weight in ((heavy, 256), (light, 1)):
        for each in ranks:
            library.call("group_set_weight", each.handle, weight)

    message = np.ones(int(RATE * 3 * TIMEOUT), np.uint8)
    arrived = heavy[1].client.share(np.zeros_like(message))
    long_one = [heavy[0].send(message, 1), heavy[1].receive(arrived, 0)]
    wait_for(arrived.any, "the heavy group to start")
    targets = clients[1].share(np.zeros((100, 40_000), np.uint8))
    short_ones = [light[1].receive(target, 0) for target in targets]
    short_ones += [light[0].send(message[:targets.shape[1]], 1) for _ in targets]
    wait_for(lambda: np.count_nonzero(arrived) > 0.9 * message.size, "most of the heavy message")
    assert np.count_nonzero(targets) < 0.1 * message.size, "the weights were not kept"
    wait_all(long_one + short_ones)
    assert targets.all()
