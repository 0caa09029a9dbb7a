"""Sends of files that clients have left to a frozen daemon, which wakes to more than it can hold."""
import os
import resource
import socket
import struct
import time

import pytest

import local_protocol as protocol
from fabrics import wait_for
from test_tenants import ALICE, fabric, file_of, folder, raw_client, received  # Fixtures too.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@pytest.mark.parametrize("user, limit", [(ALICE, None), (ALICE, 2200), (0, 2200)])
def test_bequeathed_sends_for_which_there_is_no_room_wait_in_their_sockets(fabric, folder, user, limit):
    """Their clients have gone. A user may take half of the daemon's descriptors, and a tenant's files take two."""
    clients, orders = [raw_client(fabric, user) for _ in range(9)], range(250)
    if limit:
        resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE, (limit, limit))
    limit, _ = resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE)
    fabric.run("fault", "pause", "host3")
    with open(file_of(user, folder, b"x"), "rb") as file:
        for number, client in enumerate(clients):
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            client.socket.setblocking(True)  # With a timeout, Python fills only a quarter of it.
            for slot in orders:
                client.memory.bequeath(slot)
                transfer = number * len(orders) + slot
                order = struct.pack("IIQII", protocol.FILE, slot, transfer, 3, 1_800_000)
                socket.send_fds(client.socket, [order + b"%d" % transfer], [file.fileno()])
            client.socket.close()

    def orders_read():
        return sum(client.memory.has_started(slot) for client in clients for slot in orders)

    room = limit // 2 if user == 0 else min(limit // 4, 2048)
    wait_for(lambda: orders_read() >= room, "the orders to be read")
    time.sleep(0.5)
    held = orders_read()
    fabric.run("fault", "heal")
    arrivals = received(fabric, user, "", host=3) if user else fabric.received(3, "")
    names = set(map(str, range(len(clients) * len(orders))))
    wait_for(lambda: arrivals.exists() and names <= set(os.listdir(arrivals)), "the files")
    assert held <= room + len(clients)
