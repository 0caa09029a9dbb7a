"""Ranks or daemons whose builds end collectives differently cannot share a job, and every rank is told so."""
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import MISMATCH, Library, failure_of
from fabrics import Fabric, wait_for

ROLL_CALL, INT64, FINISH_JOINTLY = 9, 5, 1
HOSTS = [0, 1, 2, 3]


def roll_call(tail: bytes) -> bytes:
    """With the given way to finish, and name of its build."""
    size = 8 * len(HOSTS)
    message = bytearray(protocol.submit(len(HOSTS), kind=ROLL_CALL,
                                        extents=(protocol.INPUT, size, protocol.OUTPUT, size, protocol.WORKSPACE, 4 << 20)))
    message[34] = INT64
    return bytes(message[:-1]) + tail


@pytest.mark.parametrize("tail", [bytes([protocol.FINISH_ALONE]), bytes([FINISH_JOINTLY])], ids=["alone", "unnamed"])
def test_a_rank_of_an_earlier_build_fails_the_first_broadcast_everywhere(fabric: Fabric, library: Library, tail: bytes) -> None:
    clients = [library.connect(fabric.socket(host)) for host in HOSTS[:-1]]
    group_id, old = clients[0].draw_id(), protocol.RawClient(fabric.socket(HOSTS[-1]))
    assert old.request(protocol.join(group_id, len(clients), HOSTS), 0) == protocol.SUCCEEDED
    ranks = [client.join(group_id, rank, HOSTS, 20) for rank, client in enumerate(clients)]
    requests = [rank.broadcast(np.ones(4, np.int32), 0) for rank in ranks]
    old.socket.send(roll_call(tail))
    for failure in (failure_of(each.wait) for each in requests):
        assert failure.status == MISMATCH and "library build 2, daemon build 2" in str(failure) and "one build of" in str(failure)
    assert wait_for(lambda: old.memory.outcome(1)) != protocol.SUCCEEDED and "one build of Weft" in old.memory.message(1)


def test_the_library_greets_so_that_a_daemon_without_its_barrier_refuses_it(library: Library, tmp_path: Path) -> None:
    """Such a daemon serves only the version that the other tests' raw clients speak."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor(1) as pool:
        listener.bind(str(tmp_path / "s"))
        listener.listen()
        connecting = pool.submit(library.connect, tmp_path / "s")
        with listener.accept()[0] as connection:
            _, version = struct.unpack_from("II", connection.recv(64))
            connection.send(protocol.welcome())
            connecting.result()
    assert version > protocol.VERSION
