"""Large groups' schedules fill a tenant's share of host0's memory. They wait for ranks on the last five hosts, which never come."""
import os

import numpy as np
import pytest

import local_protocol as protocol
from c_api import PENDING, wait_all
from fabrics import Fabric, wait_for
from local_protocol import SUCCEEDED, TIMED_OUT
from test_tenants import MALLORY, connect, folder, raw_client  # Fixtures.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

ALL_TO_ALL, PER_HOST, ABSENT = 4, 8, [3, 4, 5, 6, 7] * 300
RANKS = 2 * PER_HOST + len(ABSENT)
MB = 1 << 20

# How many fit, of those that no other host has yet, and of all.
MOST_ALONE, MOST = 173, 195


@pytest.fixture
def fabric(program, folder):
    shared = Fabric(program, folder / "fabric")
    try:
        shared.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 4)
        yield shared
    finally:
        shared.close()


class AllToAlls:
    def __init__(self, fabric):
        self.clients = [[raw_client(fabric, host=host) for _ in range(PER_HOST)] for host in range(3)]
        self.memories = [clients[0].memory for clients in self.clients]
        self.count = 0

    def start(self, hosts, peer, timeout_ms=1_000_000):
        """Calls one on `hosts`, in a new group of host0, `peer` and the absent. Returns its slot."""
        self.count += 1
        key, roster = os.urandom(16), [0] * PER_HOST + [peer] * PER_HOST + ABSENT
        extents = (protocol.INPUT, 4 * RANKS, protocol.OUTPUT, 4 * RANKS, protocol.WORKSPACE + self.count * 4 * MB, 4 * MB)
        for host in hosts:
            for rank, client in enumerate(self.clients[host], roster.index(host)):
                client.socket.send(protocol.join(key, rank, roster, protocol.NO_SLOT, self.count))
                client.socket.send(protocol.submit(1, self.count, self.count, kind=ALL_TO_ALL, extents=extents, timeout_ms=timeout_ms))
        return self.count

    def started(self):
        return sum(self.memories[0].has_started(slot) for slot in range(1, self.count + 1))

    def fill(self, hosts, total):
        while self.count < total:
            self.start(hosts, 1)
        wait_for(lambda: self.started() == total, "the share to fill")


def test_what_two_hosts_have_goes_on_while_schedules_that_only_wait_fill_the_share(fabric):
    calls = AllToAlls(fabric)
    calls.fill([0], MOST_ALONE)
    alone, awaited = calls.start([0], 1), calls.start([0, 2], 2)
    wait_for(lambda: calls.memories[0].has_started(awaited), "the awaited call to start")
    assert not calls.memories[0].has_started(alone)


def test_peers_wait_for_a_call_without_room_for_as_long_as_the_work_ahead_advances(fabric, connect):
    key = os.urandom(16)
    pair = [connect(MALLORY, host).join(key, rank, [0, 1]) for rank, host in enumerate([0, 1])]
    wait_all([rank.barrier() for rank in pair])
    calls = AllToAlls(fabric)
    calls.fill([0, 1], MOST)
    fabric.run("fault", "degrade", "leaf0>host1", "--share", 0.1)
    message = np.ones(4 << 20)
    requests = [pair[0].send(message, 1), pair[1].receive(np.zeros_like(message), 0)]
    pair[0].client.find_host("host0")
    slot, peer = calls.start([0, 2], 2, timeout_ms=5000), calls.memories[2]
    wait_for(lambda: peer.has_started(slot), "the peer to start")
    assert requests[0].wait(7) == PENDING
    assert peer.outcome(slot) == protocol.PENDING and not calls.memories[0].has_started(slot)
    fabric.run("fault", "heal")
    wait_all(requests)
    assert wait_for(lambda: peer.outcome(slot), "the timeout") == TIMED_OUT
