"""The library and the daemon each meet the other's older releases, which these tests play."""
import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_int

import pytest

import local_protocol as protocol
from c_api import BYTES, UNAVAILABLE, failure_of
from fabrics import PATIENCE
from local_protocol import INPUT, OUTPUT, SUCCEEDED, RawClient

pytestmark = pytest.mark.sanitized

BARRIER, GATHER = 5, 8
ROLL_CALLS, NAMED_TYPES = 1, 2  # What a daemon knows.


def test_the_older_librarys_first_collective_is_planned_as_its_peers_daemons_may_plan_it(fabric):
    """A daemon of 0.2.0 adds no barrier to it, so a gather's sender need not wait for another."""
    key, hosts = os.urandom(16), [0, 1, 2]
    ranks = [RawClient(fabric.socket(host)) for host in hosts]
    for rank, client in enumerate(ranks):
        assert client.request(protocol.join(key, rank, hosts), 0) == SUCCEEDED
        client.socket.send(protocol.submit(0, slot=1, kind=BARRIER))

    def gather(output_bytes):
        return protocol.submit(1, slot=2, number=1, kind=GATHER,
                               extents=(INPUT, 4, OUTPUT, output_bytes, 16 << 20, 4 << 20))

    ranks[0].socket.send(gather(12))
    assert ranks[1].request(gather(0), 2) == SUCCEEDED, ranks[1].memory.message(2)


@pytest.mark.parametrize("was_newer", [False, True], ids=["from the start", "after a restart"])
@pytest.mark.parametrize("needed", [ROLL_CALLS, NAMED_TYPES], ids=["roll call", "named type"])
def test_an_older_daemon_is_named_with_the_remedy(library, tmp_path, needed, was_newer):
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind(str(tmp_path / "s"))
    listener.listen()
    listener.settimeout(PATIENCE)

    def greet(is_new_enough):
        connection = listener.accept()[0]
        connection.settimeout(PATIENCE)
        memory = protocol.Memory(socket.recv_fds(connection, 64, 1)[1][0])
        memory.set_knowledge(needed if is_new_enough else needed - 1)
        connection.send(struct.pack("IiiiiddQ", protocol.WELCOME, 0, 1, 1, 2, 1e9, 128, 0))
        return connection, memory

    def next_of(connection, *kinds):
        while struct.unpack_from("I", message := connection.recv(1024))[0] not in kinds:
            continue
        return message

    def play_rank():
        client = library.connect(tmp_path / "s")
        rank = client.join(client.draw_id(), 0, [0, 1])
        if needed == ROLL_CALLS:
            return failure_of(lambda: rank.barrier().wait())
        named = c_int()
        library.call("name_type", client.handle, BYTES, b"int8", byref(named))
        return failure_of(lambda: rank.start("send", b"x", 1, named.value, 1).wait())

    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(play_rank)
        connection, memory = greet(is_new_enough=was_newer)
        memory.conclude(struct.unpack_from("II", next_of(connection, protocol.JOIN))[1])
        connection.close()  # Which wakes the rank.
        connection, memory = greet(is_new_enough=was_newer)
        if was_newer:
            next_of(connection, protocol.SUBMIT)
            connection.close()
            connection, memory = greet(is_new_enough=False)
        # It is given nothing that it cannot read, and is told why, for the sake of the other ranks.
        assert b"upgrade that daemon" in next_of(connection, protocol.ABORT, protocol.SUBMIT)
        failure = outcome.result(PATIENCE)
    assert failure.status == UNAVAILABLE and "upgrade that daemon" in str(failure)
