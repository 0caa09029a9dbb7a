"""Strangers' datagrams at a node's management port take no room from the fabric's own."""
import contextlib
import os
import re
import signal
import socket
import time
from pathlib import Path

import pytest

from fabrics import PATIENCE, wait_for
from test_keys_and_upgrades import NODES, Machines, machines  # noqa: F401


def queues_at(ip: str, port: int) -> tuple[int, int]:
    """The bytes that wait there, and the datagrams that found no room."""
    local = f"{socket.inet_aton(ip)[::-1].hex()}:{port:04x}".upper()
    rows = [row for row in map(str.split, Path("/proc/net/udp").read_text().splitlines()) if row[1] == local]
    return sum(int(row[4].split(":")[1], 16) for row in rows), sum(int(row[-1]) for row in rows)


def address_of(machines: Machines, node: str) -> tuple[str, int]:
    ip, port = re.search(r"event=started .* address=(\S+):(\d+)", machines.log(node)).groups()
    return ip, int(port)


def fill(address: tuple[str, int], source: tuple[str, int]) -> None:
    with contextlib.closing(socket.socket(type=socket.SOCK_DGRAM)) as stranger:
        stranger.bind(source)
        for size in 60_000, 8, 1, 0:  # The small ones take the last of the room.
            dropped, junk, deadline = queues_at(*address)[1], os.urandom(size), time.monotonic() + PATIENCE
            while queues_at(*address)[1] < dropped + 100:
                assert time.monotonic() < deadline, "the port does not fill"
                for _ in range(100):
                    stranger.sendto(junk, address)


@pytest.mark.parametrize("flooded, sender, rotates", [("controller", "host0", False), ("host0", "controller", False), ("controller", "host0", True)])
def test_a_node_whose_port_strangers_have_filled_still_gets_its_messages(machines: Machines, flooded: str, sender: str, rotates: bool) -> None:
    """One of them has the sender's own address, as a forger would."""
    machines.start_all()
    if rotates:
        copy = "; ".join(f"cp -p {machines.fabric.directory}/key {machines.files(node)}" for node in NODES)
        machines.fabric.run("key", "rotate", "--copy-with", copy, "--timeout", "100s")
    machines.processes[flooded].send_signal(signal.SIGSTOP)
    machines.processes[sender].kill()
    machines.processes[sender].wait(PATIENCE)
    address = address_of(machines, flooded)
    for source in address_of(machines, sender), *((f"127.{number}.0.9", 0) for number in range(4)):
        fill(address, source)
    full = queues_at(*address)[0]
    machines.start(sender)
    wait_for(lambda: queues_at(*address)[0] > full, "a message to find room")
    machines.processes[flooded].send_signal(signal.SIGCONT)
    machines.fabric.run("drain", "spine1", "--force", "--timeout", "100s")
