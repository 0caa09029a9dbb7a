"""Whatever a local client does, the daemon lives, and other jobs get their answers."""
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import tomllib

import pytest

import local_protocol as protocol
from fabrics import wait_for
from local_protocol import INPUT, MEMORY_BYTES, OUTPUT, SUCCEEDED, WORKSPACE, RawClient

pytestmark = pytest.mark.sanitized


def run_honest_job(fabric):
    fabric.run("bench", "allreduce", "-b", "16KiB", "-e", "16KiB", "-n", "2")


@pytest.fixture(name="fabric")
def fabric_that_must_survive(fabric):
    daemon = fabric.pid("host0")
    yield fabric
    run_honest_job(fabric)
    assert fabric.pid("host0") == daemon


def member(fabric, hosts=(0,), key=None):
    client = RawClient(fabric.socket(0))
    assert client.request(protocol.join(key or os.urandom(16), 0, hosts), 0) == SUCCEEDED
    return client


def test_memory_that_could_vanish_is_refused(fabric, tmp_path):
    plain = open(tmp_path / "plain", "wb+")
    for file in (protocol.make_memory(seals=0), protocol.make_memory(size=4096), plain):
        assert "sealed against shrinking" in RawClient(fabric.socket(0), file).refusal
    assert "version" in RawClient(fabric.socket(0), version=99).refusal


def test_nothing_outside_a_clients_own_memory_is_reached(fabric):
    assert member(fabric).request(protocol.submit(4), 1) == SUCCEEDED
    honest = [INPUT, 16, OUTPUT, 16, WORKSPACE, 1 << 20]
    for field in range(6):
        for value in (MEMORY_BYTES - 8, 2**63, 2**64 - 8):
            client = member(fabric)
            client.socket.send(protocol.submit(4, extents=honest[:field] + [value] + honest[field + 1:]))
            assert client.is_dropped()
    for field, value in ((1, 15), (3, 15), (4, WORKSPACE + 1), (5, 0)):
        extents = honest[:field] + [value] + honest[field + 1:]
        assert member(fabric).request(protocol.submit(4, extents=extents), 1) > SUCCEEDED
    client = member(fabric)
    client.socket.send(protocol.submit(4, slot=protocol.SLOTS))
    assert client.is_dropped()


def test_a_rank_cannot_be_taken_over_or_spoken_for(fabric):
    key = os.urandom(16)
    owner = member(fabric, key=key)
    intruder = RawClient(fabric.socket(0))
    assert intruder.request(protocol.join(key, 0, [0]), 0) > SUCCEEDED
    intruder.socket.send(protocol.join(key, 0, [0], protocol.NO_SLOT))
    intruder.socket.send(struct.pack("IBQ", protocol.ABORT, 5, 1))
    assert intruder.request(protocol.submit(4), 1) > SUCCEEDED
    assert owner.request(protocol.submit(4), 1) == SUCCEEDED


def test_damaged_messages_and_scribbled_memory(fabric):
    chance = random.Random(1)
    for _ in range(400):
        client = RawClient(fabric.socket(0))
        key = chance.randbytes(16)
        messages = [protocol.join(key, 0, chance.choice([[0], [0, 0], [0, 2], [0, 1, 2, 3]]))]
        messages += [protocol.submit(chance.choice([0, 5, 9000]), 1 + number, number=number,
                                     kind=chance.randrange(9), receives=chance.randrange(2),
                                     extents=(INPUT, 1 << 20, OUTPUT, 1 << 20, WORKSPACE, 1 << 20))
                     for number in range(3)]
        messages += [struct.pack("I4x16sQQ8xQ8x", protocol.PAST_SUCCESSES, key, 1, 0, chance.randrange(3)),
                     struct.pack("IIQII", protocol.FILE, 5, 1, 2, 100) + b"name",
                     struct.pack("II16s", protocol.FIND_CALLER, 6, key),
                     struct.pack("IBQ", protocol.ABORT, 5, 1) + b"why",
                     struct.pack("IQ", protocol.LEAVE, 1)]
        try:
            for message in map(bytearray, messages):
                if chance.random() < 0.3:
                    message[chance.randrange(len(message))] = chance.choice([0, 1, 2, 127, 128, 255])
                client.socket.send(message[:chance.randrange(1, 99)] if chance.random() < 0.05
                                   else message)
                for start in (0, WORKSPACE):
                    client.memory.bytes[start:start + 4096] = chance.randbytes(4096)
        except (BrokenPipeError, ConnectionResetError):
            pass


def test_a_flood_from_a_client_that_never_reads(fabric):
    client = RawClient(fabric.socket(0))
    done = threading.Event()

    def flood():
        while not done.is_set():
            socket.send_fds(client.socket, [struct.pack("I", protocol.PING)], [client.file.fileno()] * 3)

    flooder = threading.Thread(target=flood)
    flooder.start()
    try:
        run_honest_job(fabric)
    finally:
        done.set()
        flooder.join()
    source_ports = tomllib.loads((fabric.directory / "cluster.toml").read_text())["fabric"].get("source_ports", 0)
    assert len(os.listdir(f"/proc/{fabric.pid('host0')}/fd")) < 50 + source_ports


def test_requests_groups_and_schedules_are_bounded(fabric):
    client = member(fabric, [0, 0])
    for number in range(1025):
        client.socket.send(protocol.submit(4, number=number))
    assert client.is_dropped()

    client = RawClient(fabric.socket(0))
    for number in range(4096):
        client.socket.send(protocol.join(os.urandom(16), 0, [0], protocol.NO_SLOT, number))
    assert client.request(protocol.join(os.urandom(16), 0, [0], member=4096), 0) > SUCCEEDED
    assert "too many groups" in client.memory.message(0)

    # Each of these all-to-alls has 2,400 ranges, and waits for ranks that do not exist.
    client = member(fabric, [0] + [1, 2, 3] * 400)
    extents = (INPUT, 1 << 20, OUTPUT, 1 << 20, WORKSPACE, 1 << 20)
    for number in range(1000):
        client.socket.send(protocol.submit(1, 2 + number, number=number, kind=4, extents=extents))
    fitting = (1 << 21) // 2401  # One more is its copy to itself.
    wait_for(lambda: client.memory.has_started(2 + fitting - 1), "those that fit")
    run_honest_job(fabric)
    assert not any(client.memory.has_started(2 + number) for number in range(fitting, 1000))
    assert not any(client.memory.outcome(2 + number) for number in range(1000))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_user_is_turned_away(fabric):
    os.chmod(fabric.socket(0), 0o777)
    path = os.open(fabric.socket(0), os.O_PATH)
    script = ("import os, socket; s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); "
              f"os.seteuid(65534); s.connect('/proc/self/fd/{path}'); print(s.recv(1024))")
    answer = subprocess.run([sys.executable, "-c", script], pass_fds=[path], capture_output=True,
                            text=True, check=True)
    assert "serves only user 0" in answer.stdout
