"""Sends of files that clients have left to a frozen daemon, which wakes to more than it can hold."""
import os
import resource
import socket
import struct
import time
from pathlib import Path

import pytest

import local_protocol as protocol
from fabrics import Fabric, wait_for
from test_tenants import ALICE, MALLORY, fabric, file_of, folder, raw_client, received  # Fixtures too.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def detach(clients, orders, source, receiver_of=lambda slot: 3):
    # The kernel counts descriptors in flight against this limit.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with open(source, "rb") as file:
        content = file.read()
        for number, client in enumerate(clients):
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            client.socket.setblocking(True)  # With a timeout, Python fills only a quarter of it.
            for slot in orders:
                client.memory.describe_source(slot, content)
                client.memory.detach(slot)
                transfer = number * len(orders) + slot
                order = struct.pack("IIQII", protocol.FILE, slot, transfer, receiver_of(slot), 1_800_000)
                socket.send_fds(client.socket, [order + b"%d" % transfer], [file.fileno()])
            client.socket.close()


def count_read(clients, orders):
    return sum(client.memory.has_started(slot) for client in clients for slot in orders)


@pytest.mark.parametrize("user, limit", [(ALICE, None), (ALICE, 2200), (0, 2200)])
def test_detached_sends_for_which_there_is_no_room_wait_in_their_sockets(fabric, folder, user, limit):
    """Their clients have gone. A user may take half of the daemon's descriptors, and a tenant's files take two."""
    clients, orders = [raw_client(fabric, user) for _ in range(9)], range(250)
    if limit:
        resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE, (limit, limit))
    limit, _ = resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE)
    fabric.run("fault", "pause", "host3")
    detach(clients, orders, file_of(user, folder, b"x"))
    room = limit // 2 if user == 0 else min(limit // 4, 2048)
    wait_for(lambda: count_read(clients, orders) >= room, "the orders to be read")
    time.sleep(0.5)
    held = count_read(clients, orders)
    fabric.run("fault", "heal")
    arrivals = received(fabric, user, "", host=3) if user else fabric.received(3, "")
    names = set(map(str, range(len(clients) * len(orders))))
    wait_for(lambda: arrivals.exists() and names <= set(os.listdir(arrivals)), "the files")
    assert held <= room + len(clients)


def test_nor_do_several_tenants_together_use_up_the_daemons_descriptors(fabric, folder):
    """Each of the three keeps within half of them."""
    tenants, orders = range(ALICE, ALICE + 3), range(250)
    clients = [raw_client(fabric, tenant) for tenant in tenants for _ in range(3)]
    resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE, (4400, 4400))
    fabric.run("fault", "pause", "host3")
    detach(clients, orders, file_of(ALICE, folder, b"x"))
    wait_for(lambda: count_read(clients, orders) >= 1100, "the orders to be read")
    time.sleep(2)
    assert not any(client.memory.outcome(slot) for client in clients for slot in orders)
    # Those that find one of the host's places are never held back.
    assert count_read(clients, orders) <= 1100 + 1024 + len(clients)


def test_a_tenants_sends_do_not_wait_for_its_slowest_while_another_has_half_of_the_descriptors(fabric: Fabric, folder: Path) -> None:
    greedy, alice, orders = [raw_client(fabric, MALLORY) for _ in range(5)], raw_client(fabric, ALICE), range(250)
    resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE, (4400, 4400))
    fabric.run("fault", "pause", "host3")
    detach(greedy, orders, file_of(MALLORY, folder, b"x"))
    wait_for(lambda: count_read(greedy, orders) >= 1100, "the orders to be read")
    detach([alice], orders, file_of(ALICE, folder, b"x"), lambda slot: 3 if slot < 50 else 2)
    arrivals = received(fabric, ALICE, "")
    wait_for(lambda: arrivals.exists() and len(os.listdir(arrivals)) == 200, "the files for the sound host")
