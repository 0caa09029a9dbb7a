"""Strangers' datagrams at a node's management port take no room from the fabric's own."""
import contextlib
import re
import signal
import socket
from pathlib import Path

import pytest

from fabrics import wait_for
from test_keys_and_upgrades import Machines, machines  # noqa: F401


def queues_at(ip: str, port: int) -> tuple[int, int]:
    """The bytes that wait there, and the datagrams that found no room."""
    local = f"{socket.inet_aton(ip)[::-1].hex()}:{port:04x}".upper()
    rows = [row for row in map(str.split, Path("/proc/net/udp").read_text().splitlines()) if row[1] == local]
    return sum(int(row[4].split(":")[1], 16) for row in rows), sum(int(row[-1]) for row in rows)


@pytest.mark.parametrize("flooded, sender", [("controller", "host0"), ("host0", "controller")])
def test_a_node_whose_port_a_stranger_has_filled_still_gets_its_messages(machines: Machines, flooded: str, sender: str) -> None:
    machines.start_all()
    machines.processes[flooded].send_signal(signal.SIGSTOP)
    ip, port = re.search(r"event=started .* address=(\S+):(\d+)", machines.log(flooded)).groups()
    address = ip, int(port)
    with contextlib.closing(socket.socket(type=socket.SOCK_DGRAM)) as stranger:
        for size in 60_000, 1:  # The small ones take the last of the room.
            dropped = queues_at(*address)[1]
            while queues_at(*address)[1] < dropped + 100:
                for _ in range(100):
                    stranger.sendto(bytes(size), address)
    full = queues_at(*address)[0]
    machines.start(sender)
    wait_for(lambda: queues_at(*address)[0] > full, "a message to find room")
    machines.processes[flooded].send_signal(signal.SIGCONT)
    machines.fabric.run("drain", "spine1", "--force", "--timeout", "100s")
