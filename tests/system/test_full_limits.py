"""Each limit that the documents give is filled beside another job, whose timeout is short and which must go on."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import numpy as np
import pytest

from c_api import PENDING, Client, check_sum, failure_of, wait_all
from fabrics import Fabric
from test_api_lists import Kind, start
from test_many_groups import MOST_GROUPS
from test_tenants import ALICE, MALLORY, connect, fabric, file_of, folder  # Fixtures too.
from test_tenants_places import many_descriptors  # A fixture.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

Connect = Callable[[int, int], Client]
OPERATOR = 0
MOST_CLIENTS, MOST_QUEUES, MOST_FILES, MOST_OF_A_TENANT = 256, 32_768, 1024, 8192
BEYOND_FIRST_QUERIES = 1.5


@pytest.fixture(autouse=True)
def other_job(connect: Connect) -> Iterator[None]:
    def go_on() -> None:
        while not is_over.wait(0.02):
            check_sum(ranks, 1000)

    key, is_over = os.urandom(16), threading.Event()
    ranks = [connect(ALICE, host).join(key, rank, [0, 2], 4) for rank, host in enumerate([0, 2])]
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(go_on)
        yield
        is_over.set()
        job.result()
    check_sum(ranks, 1000)


def test_clients(connect: Connect) -> None:
    clients = [connect(OPERATOR, 0) for _ in range(MOST_CLIENTS)]
    assert "has 256 clients already" in str(failure_of(lambda: connect(OPERATOR, 0)))
    key = os.urandom(16)
    check_sum([client.join(key, rank, [0] * MOST_CLIENTS) for rank, client in enumerate(clients)], 8)


@pytest.mark.parametrize("user, most", [(OPERATOR, MOST_GROUPS), (MALLORY, MOST_OF_A_TENANT)])
def test_groups_that_each_wait_for_a_late_rank(connect: Connect, user: int, most: int) -> None:
    early, late = ([connect(user, host) for _ in range(most // MOST_GROUPS)] for host in (0, 2))
    keys = [os.urandom(16) for _ in range(most)]
    calls = [early[number // MOST_GROUPS].join(key, 0, [0, 2]).barrier() for number, key in enumerate(keys)]
    beyond = early[0] if user == OPERATOR else connect(user, 0)
    assert "too many groups" in str(failure_of(lambda: beyond.join(os.urandom(16), 0, [0, 2])))
    time.sleep(BEYOND_FIRST_QUERIES)
    wait_all(calls + [late[number // MOST_GROUPS].join(key, 1, [0, 2]).barrier() for number, key in enumerate(keys)])


@pytest.mark.parametrize("user, count", [(OPERATOR, MOST_QUEUES + 2000), (MALLORY, MOST_OF_A_TENANT)])
def test_sends_that_each_wait_under_a_tag_of_their_own(connect: Connect, user: int, count: int) -> None:
    """The operator's pass the number that a daemon takes, and the rest wait in the library."""
    key = os.urandom(16)
    sender, receiver = (connect(user, host).join(key, rank, [0, 2]) for rank, host in enumerate([0, 2]))
    wait_all([sender.barrier(), receiver.barrier()])
    sent, received = np.arange(count, dtype=np.int32), np.zeros(count, np.int32)
    calls = [start(sender, Kind.SEND, [sent[tag:tag + 1]], [], rank=1, tag=tag) for tag in range(count)]
    time.sleep(BEYOND_FIRST_QUERIES)
    wait_all(calls + [start(receiver, Kind.RECEIVE, [], [received[tag:tag + 1]], tag=tag) for tag in range(count)])
    assert (received == sent).all()


def test_a_tenants_calls_beyond_its_share_wait_their_turn(connect: Connect) -> None:
    keys, word, received = [os.urandom(16) for _ in range(2)], np.ones(1, np.int32), np.zeros(MOST_OF_A_TENANT + 1, np.int32)
    (busy, other), (peer, others_peer) = ([connect(MALLORY, host).join(key, rank, [0, 2]) for key in keys] for rank, host in enumerate([0, 2]))
    calls = [start(busy, Kind.SEND, [word], [], rank=1, tag=tag) for tag in range(MOST_OF_A_TENANT)]
    busy.client.find_host("host0")
    wait_all([other.send(word, 1), start(others_peer, Kind.RECEIVE, [], [received[-1:]], tag=0)])
    assert calls[0].wait(0) == PENDING
    wait_all(calls + [start(peer, Kind.RECEIVE, [], [received[tag:tag + 1]], tag=tag) for tag in range(MOST_OF_A_TENANT)])
    assert received.all()


@pytest.mark.parametrize("user", [OPERATOR, MALLORY])
def test_files_that_wait_for_their_receiver(fabric: Fabric, connect: Connect, folder: Path, user: int) -> None:
    client, source = connect(user, 0), file_of(user, folder, b"x")
    fabric.run("fault", "pause", "host3")
    sends = [client.send_file(f"file{number}", 3, source, f"file{number}") for number in range(MOST_FILES)]
    assert "1024" in str(failure_of(lambda: client.send_file("more", 3, source, "more"))).replace(",", "")
    fabric.run("fault", "heal")
    wait_all(sends)
