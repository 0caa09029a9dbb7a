"""The kernel charges a page of shared memory to whoever touches it first. A tenant tries to make that the daemon.

A raw client lends pages that it has not allocated.
"""
import ctypes
import itertools
import os
import re
import resource
import socket
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import OK
from fabrics import Fabric, wait_for
from local_protocol import SUCCEEDED, RawClient
from test_api_faults import restart
from test_tenants import ALICE, MALLORY, acting_as, check_alice_is_served, connect, fabric, folder, pytestmark, raw_client  # Fixtures, and marks.

MB = 1 << 20
SHARE = 32 * MB
MOST = 20 * MB  # Leaves room in a share for a second raw client to connect, and little more.
FIRST = 16 * MB  # Beyond all that local_protocol uses.
PUNCH_HOLE, KEEP_SIZE = 2, 1
THP = Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled")


@pytest.fixture(autouse=True)
def small_share(fabric):
    """Tenants get half of this limit, and one of them half of that."""
    resource.prlimit(fabric.pid("host0"), resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))


class Lender:
    def __init__(self, fabric, user=MALLORY, host=0, memory=None):
        memory = memory or protocol.make_memory()
        with acting_as(user):
            self.client, self.count = RawClient(fabric.socket(host), memory), 0
        assert self.client.request(protocol.join(os.urandom(16), 0, [host]), 0) == SUCCEEDED

    def copy(self, offset, size):
        """Has the daemon touch `size` bytes, by an all-reduce of one rank."""
        self.count += 1
        extents = (offset, size // 2, offset + size // 2, size // 2, protocol.WORKSPACE, 4 * MB)
        return self.client.request(protocol.submit(size // 8, self.count, number=self.count - 1, extents=extents), self.count) == SUCCEEDED

    def fallocate(self, mode, offset, size):
        protocol.fallocate(self.client.file, mode, offset, size)

    def size(self):
        return os.fstat(self.client.file.fileno()).st_blocks * 512


def test_a_tenant_has_a_share_of_the_holes_that_the_daemon_fills_until_its_memory_is_gone(fabric, connect, folder):
    lender = Lender(fabric)
    assert lender.copy(FIRST, SHARE // 2)
    assert not lender.copy(FIRST + SHARE, 32 * SHARE)
    assert "more memory that it had not allocated" in lender.client.memory.message(2)
    assert lender.client.request(protocol.join(os.urandom(16), 0, [0], member=2), 0) != SUCCEEDED
    assert lender.size() < 2 * SHARE
    check_alice_is_served(fabric, connect, folder)
    assert Lender(fabric, ALICE).copy(FIRST, SHARE // 8)

    lender.client.socket.close()
    inode = os.fstat(lender.client.file.fileno()).st_ino
    wait_for(lambda: not re.search(rf" {inode} +/memfd", Path(f"/proc/{fabric.pid('host0')}/maps").read_text()), "the daemon to unmap it")
    assert "more memory that it had not allocated" in raw_client(fabric).refusal
    del lender
    wait_for(lambda: not raw_client(fabric).refusal, "the share to come back")
    assert Lender(fabric).copy(FIRST, SHARE // 2)


def test_holes_count_that_are_punched_after_the_daemon_has_used_their_pages(fabric):
    lender = Lender(fabric)
    lender.fallocate(0, FIRST, 2 * SHARE)
    assert lender.copy(FIRST, 2 * SHARE)
    lender.fallocate(PUNCH_HOLE | KEEP_SIZE, FIRST, 2 * SHARE)
    assert not lender.copy(FIRST, 2 * SHARE)


def restart_host1(fabric, share=SHARE):
    killed = fabric.pid("host1")
    fabric.run("fault", "kill", "host1", "--for", "20ms")
    wait_for(lambda: fabric.pid("host1") not in (None, killed) and is_listening(fabric), "a new daemon")
    resource.prlimit(fabric.pid("host1"), resource.RLIMIT_RSS, (4 * share, 4 * share))


def is_listening(fabric):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        return probe.connect_ex(str(fabric.socket(1))) == 0


def test_a_restart_gives_no_second_share(fabric):
    first = Lender(fabric, host=1)
    assert first.copy(FIRST, MOST)
    restart_host1(fabric)
    assert not Lender(fabric, host=1).copy(FIRST, MOST)
    assert Lender(fabric, ALICE, host=1).copy(FIRST, SHARE // 8)

    # Each daemon would allow one more overdraft, until the tenant has what all may have together.
    restart_host1(fabric, SHARE // 4)
    assert "more memory that it had not allocated" in raw_client(fabric, host=1).refusal
    assert not raw_client(fabric, ALICE, host=1).refusal


def test_memory_that_is_lent_again_after_a_restart_counts_once_and_only_until_it_is_gone(fabric):
    lender = Lender(fabric, host=1)
    assert lender.copy(FIRST, SHARE // 2)
    restart_host1(fabric)
    lender = Lender(fabric, host=1, memory=lender.client.file)
    lender.count = 1  # The first copy's slot says that it is done.
    lender.fallocate(PUNCH_HOLE | KEEP_SIZE, FIRST, SHARE // 2)
    assert lender.copy(FIRST, SHARE // 2)
    assert not lender.copy(FIRST + SHARE, 4 * SHARE)
    del lender
    wait_for(lambda: not raw_client(fabric, host=1).refusal, "the share to come back")
    restart_host1(fabric)
    assert Lender(fabric, host=1).copy(FIRST, SHARE // 2)


def test_a_tenant_has_a_share_of_the_daemons_page_tables(fabric: Fabric) -> None:
    """One page in every 2 MiB, which the tenant may free again at once, costs the daemon a table."""
    def lends_all_addresses(client: RawClient) -> bool:
        assert client.request(protocol.join(os.urandom(16), 0, [1]), 0) == SUCCEEDED
        extents = (protocol.INPUT, 4, protocol.OUTPUT, 4, protocol.WORKSPACE, protocol.MEMORY_BYTES - protocol.WORKSPACE)
        return client.request(protocol.submit(1, extents=extents), 1) == SUCCEEDED

    if "libtsan" in Path(f"/proc/{fabric.pid('host1')}/maps").read_text():
        pytest.skip("clients have few addresses under ThreadSanitizer")
    clients = [raw_client(fabric, host=1)]
    while lends_all_addresses(clients[-1]):
        assert len(clients) * (protocol.MEMORY_BYTES - 1024 * MB) <= 4 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        clients.append(raw_client(fabric, host=1))
    assert "share of page tables" in clients[-1].memory.message(1)
    assert Lender(fabric, ALICE, host=1).copy(FIRST, SHARE // 8)


def untouched_buffer(client, count):
    address = client.library.make("alloc", client.handle, 8 * count)
    return np.frombuffer((ctypes.c_char * (8 * count)).from_address(address.value), np.int64)


def test_the_library_needs_none_of_that_share(fabric, connect):
    resource.prlimit(fabric.pid("host0"), resource.RLIMIT_RSS, (0, 0))
    hosts = [0, 0, 2]
    clients = [connect(MALLORY, host) for host in hosts]
    key = clients[0].draw_id()
    ranks = [client.join(key, rank, hosts) for rank, client in enumerate(clients)]
    untouched = [[untouched_buffer(client, 100_000) for _ in range(2)] for client in clients]
    ordinary = [[np.ones(100_000, np.int64)] * 2 for _ in clients]
    for buffers, total in (untouched, 0), (ordinary, 3):
        assert [each.wait() for each in [rank.allreduce(*pair) for rank, pair in zip(ranks, buffers)]] == [OK] * 3
        assert all((output == total).all() for _, output in buffers)


@pytest.mark.parametrize("fabric", [("--link-rate", "10Gbps", "--unshaped")], ids=["fast links"], indirect=True)
@pytest.mark.parametrize("user", [MALLORY, 0], ids=["tenant", "operator"])
@pytest.mark.parametrize("memory", ["shared", "ordinary"])
def test_tensors_that_are_used_again_get_huge_pages_and_need_none_of_that_share(fabric, connect, memory, user):
    def huge_bytes():
        return int(re.search(r"ShmemPmdMapped: +(\d+)", Path(f"/proc/{fabric.pid('host1')}/smaps_rollup").read_text())[1]) << 10

    def sums_in_huge_pages():
        step = next(steps)
        for source, _ in buffers:
            source[:] = values + step
        assert [each.wait() for each in [rank.allreduce(*pair) for rank, pair in zip(ranks, buffers)]] == [OK] * 2
        assert all((output == 2 * (values + step)).all() for _, output in buffers)
        return huge_bytes() >= values.nbytes // 2  # A page that is touched as it moves may stay mapped in small ones.

    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 1) or not THP.exists() or "[deny]" in THP.read_text():
        pytest.skip("this kernel gives shared memory no huge pages")
    resource.prlimit(fabric.pid("host1"), resource.RLIMIT_RSS, (0, 0))
    values, steps, hosts = np.arange(MB), itertools.count(), [1, 2]
    clients = [connect(user, host) for host in hosts]
    key = clients[0].draw_id()
    ranks = [client.join(key, rank, hosts) for rank, client in enumerate(clients)]
    buffers = [[untouched_buffer(client, MB) if memory == "shared" else values.copy() for _ in range(2)] for client in clients]
    wait_for(sums_in_huge_pages, "huge pages")
    if user == os.geteuid():  # A client that has changed its user since it connected cannot reconnect.
        restart(fabric, 1)
        wait_for(sums_in_huge_pages, "huge pages in the next daemon")
