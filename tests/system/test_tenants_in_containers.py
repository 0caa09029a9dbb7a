"""A daemon that may not use userfaultfd, as in Docker, cannot tell which of a tenant's pages it has filled."""
import os
import resource
import signal
import socket
import struct
from pathlib import Path
from typing import Callable, Iterator

import pytest

import local_protocol as protocol
from c_api import Client, check_sum
from fabrics import Fabric, wait_for
from local_protocol import SUCCEEDED
from seccomp import forbidding
from test_tenants import ALICE, MALLORY, PING, check_alice_is_served, connect, folder, raw_client  # Fixtures too.
from test_tenants_memory import FIRST, KEEP_SIZE, MB, PUNCH_HOLE, Lender, restart_host1
from test_tenants_places import test_the_closer_process_lets_go_of_nothing_until_the_daemon_has_ended  # Runs here too.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

SHARE = 64 * MB
REFUSAL = "may not use userfaultfd"


@pytest.fixture
def fabric(program: Path, folder: Path) -> Iterator[Fabric]:
    shared = Fabric(program, folder / "fabric")
    try:
        shared.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2, under=forbidding("userfaultfd", "pidfd_open"))
        resource.prlimit(shared.pid("host1"), resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))
        yield shared
    finally:
        shared.close()


def test_a_loan_beyond_the_share_is_refused_untouched_until_other_memory_is_gone(fabric: Fabric, connect: Callable[[int, int], Client], folder: Path) -> None:
    first, second = Lender(fabric, host=1), Lender(fabric, host=1)
    assert first.copy(FIRST, SHARE // 2)
    first.client.socket.close()
    assert not second.copy(FIRST, SHARE // 2)
    assert REFUSAL in second.client.memory.message(1)
    assert second.size() < SHARE // 8
    assert Lender(fabric, ALICE, host=1).copy(FIRST, SHARE // 8)
    check_alice_is_served(fabric, connect, folder)
    del first, second
    wait_for(lambda: Lender(fabric, host=1).copy(FIRST, SHARE // 2), "the share to come back")


def test_restarts_give_no_second_share_and_count_nothing_twice(fabric: Fabric) -> None:
    first = Lender(fabric, host=1)
    assert first.copy(FIRST, SHARE // 2)
    for _ in range(2):
        restart_host1(fabric, SHARE)
        assert not Lender(fabric, host=1).copy(FIRST, SHARE // 2)
    first = Lender(fabric, host=1, memory=first.client.file)
    first.count = 1  # The first copy's slot says that it is done.
    assert first.copy(FIRST, SHARE // 2)


def kill_watcher_of_host1(fabric: Fabric) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as asker:
        asker.connect(str(fabric.directory / "host1/watches"))
        daemon = struct.unpack("3i", asker.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
    children = Path(f"/proc/{daemon}/task/{daemon}/children").read_text().split()
    [watcher] = [child for child in children if Path(f"/proc/{child}/comm").read_text() == "weft-watches\n"]
    os.kill(int(watcher), signal.SIGKILL)
    wait_for(lambda: not Path(f"/proc/{watcher}/exe").exists(), "its end")


def test_memory_that_ends_with_all_the_daemons_processes_counts_no_more(fabric: Fabric) -> None:
    with open(os.memfd_create("another program's"), "wb") as other:
        os.posix_fallocate(other.fileno(), 0, SHARE)
        first = Lender(fabric, host=1)
        assert first.copy(FIRST, SHARE // 2)
        kill_watcher_of_host1(fabric)
        restart_host1(fabric, SHARE)
        del first
        assert Lender(fabric, host=1).copy(FIRST, SHARE // 2)


def test_tenants_can_lend_what_they_had_in_whatever_order_they_return(fabric: Fabric) -> None:
    sizes = {ALICE: 46 * MB, MALLORY: 20 * MB}
    lenders = {}
    for user, size in sizes.items():
        lenders[user] = Lender(fabric, user, host=1)
        assert lenders[user].copy(FIRST, size)
    restart_host1(fabric, SHARE)
    for user, size in reversed(sizes.items()):
        lenders[user] = Lender(fabric, user, host=1, memory=lenders[user].client.file)
        lenders[user].count = 1
        assert lenders[user].copy(FIRST, size)


@pytest.mark.parametrize("ends_between_daemons", [False, True])
def test_memory_that_no_later_daemon_was_lent_counts_only_until_it_is_gone(fabric: Fabric, ends_between_daemons: bool) -> None:
    lenders, old = [Lender(fabric, host=1)], fabric.pid("host1")
    assert lenders[0].copy(FIRST, SHARE // 2)
    children = Path(f"/proc/{old}/task/{old}/children").read_text().split()
    fabric.run("fault", "kill", "host1")
    if ends_between_daemons:
        lenders.clear()
        wait_for(lambda: not any(Path(f"/proc/{child}/exe").exists() for child in children), "the daemon's other processes to end")
    fabric.run("fault", "heal")
    wait_for(lambda: fabric.pid("host1") not in (None, old), "a new daemon")
    restart_host1(fabric, SHARE)
    lenders.clear()
    wait_for(lambda: Lender(fabric, host=1).copy(FIRST, SHARE // 2), "the share to come back")


def test_an_honest_jobs_count_does_not_grow_with_its_calls(connect: Callable[[int, int], Client]) -> None:
    client = connect(ALICE, 1)
    for step in range(300):
        rank = client.join(os.urandom(16), 0, [1])
        check_sum([rank], 1 + step * 7919 % 200_000)
        rank.leave()


def punch_while_the_call_waits(fabric: Fabric, client: protocol.RawClient) -> None:
    """No look at the pages in advance would find these holes."""
    size, key, sender = SHARE // 2, os.urandom(16), raw_client(fabric, host=0)
    broadcast = protocol.submit(size // 4, kind=protocol.BROADCAST, extents=(FIRST, size, FIRST, size, protocol.WORKSPACE, 4 * MB))
    protocol.fallocate(client.file, 0, FIRST, size)
    client.request(protocol.join(key, 1, [0, 1]), 0)
    client.socket.send(broadcast)
    wait_for(lambda: client.memory.has_started(1) or client.memory.outcome(1), "the call to start")
    protocol.fallocate(client.file, PUNCH_HOLE | KEEP_SIZE, FIRST, size)
    sender.request(protocol.join(key, 0, [0, 1]), 0)
    sender.request(broadcast, 1)


def name_every_slot(fabric: Fabric, client: protocol.RawClient) -> None:
    for slot in range(0, protocol.SLOTS, 4):
        client.socket.send(protocol.submit(1, slot))
    client.request(protocol.submit(1, 1), 1)


def point_all_over_the_ring(fabric: Fabric, client: protocol.RawClient) -> None:
    ring, step = client.memory.ring, 64 << 10
    for at in range(0, 15 * MB, step):
        ring[32 + at:40 + at] = struct.pack("I", step - 4) + PING
    ring[8:16] = struct.pack("Q", 15 * MB)
    client.request(protocol.submit(1, 1), 1)


@pytest.mark.parametrize("have_filled", [punch_while_the_call_waits, name_every_slot, point_all_over_the_ring])
def test_no_number_of_clients_has_much_more_than_a_share_filled(fabric: Fabric, have_filled: Callable[[Fabric, protocol.RawClient], None]) -> None:
    files, filled = [], 0
    while not (client := raw_client(fabric, host=1)).refusal:
        have_filled(fabric, client)
        client.socket.close()
        files.append(client.file)
        filled += os.fstat(client.file.fileno()).st_blocks * 512
        assert filled < 2 * SHARE
    assert REFUSAL in client.refusal and filled > SHARE // 2
    assert raw_client(fabric, ALICE, host=1).request(protocol.join(os.urandom(16), 0, [1]), 0) == SUCCEEDED
