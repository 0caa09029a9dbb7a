"""A rank is not late for a call that waits for the buffer of one that advances in another queue."""
import numpy as np
import pytest

from c_api import PENDING, TIMED_OUT, Failure, Library, Rank, Request, failure_of, wait_all
from fabrics import PATIENCE, Fabric

TIMEOUT = 5.0
BYTES_PER_SECOND = 2_500_000


@pytest.fixture
def slow_fabric(make_fabric) -> Fabric:
    return make_fabric("--link-rate", "20Mbps")


def form(fabric: Fabric, library: Library, hosts: list[int], timeout: float = TIMEOUT) -> list[Rank]:
    ranks = library.form(fabric, hosts)
    wait_all([rank.barrier() for rank in ranks])
    for rank in ranks:
        library.call("group_set_timeout", rank.handle, timeout)
    return ranks


def relay(ranks: list[Rank], buffers: list[np.ndarray]) -> list[Request]:
    return [request for at in range(1, len(ranks))
            for request in (ranks[at - 1].send(buffers[at - 1], ranks[at].rank),
                            ranks[at].receive(buffers[at], ranks[at - 1].rank))]


def make_buffers(ranks: list[Rank], seconds: float) -> list[np.ndarray]:
    return [np.full(int(seconds * BYTES_PER_SECOND), rank.rank == 0, np.uint8) for rank in ranks]


@pytest.mark.parametrize("restarts", [False, True], ids=["no fault", "a restart"])
def test_calls_that_need_a_slow_message_outlast_their_timeout(slow_fabric: Fabric, library: Library,
                                                              restarts: bool) -> None:
    """The groups share the link of their first hop, which so takes twice the timeout."""
    groups = [form(slow_fabric, library, hosts) for hosts in ([0, 1, 2, 3], [0, 1, 1, 1, 2])]
    requests, sums = [], []
    for ranks in groups:
        buffers = make_buffers(ranks, TIMEOUT)
        heads = [each[:8] for each in buffers]
        requests += relay(ranks[:2], buffers) + relay(ranks[1:], heads[1:])
        requests += [rank.allreduce(head, head) for rank, head in zip(ranks, heads)]
        sums += [(head, len(ranks)) for head in heads]
    if restarts:
        slow_fabric.run("fault", "kill", "host1", "--for", "20ms")
    wait_all(requests)
    assert all((head == size).all() for head, size in sums)


@pytest.mark.parametrize("hosts", [[0, 1, 2], [0, 1, 1]], ids=["elsewhere", "on its host"])
def test_a_rank_that_relays_is_still_late_for_a_call_that_it_has_not_made(slow_fabric: Fabric, library: Library,
                                                                          hosts: list[int]) -> None:
    ranks = form(slow_fabric, library, hosts, 1800.0)
    relay(ranks, make_buffers(ranks, 30))
    library.call("group_set_timeout", ranks[2].handle, 1.0)
    assert failure_of(lambda: ranks[2].send(np.ones(4), 1).wait(20)).status == TIMED_OUT


@pytest.mark.sanitized
@pytest.mark.parametrize("hosts", [[0, 1], [0, 0]], ids=["two hosts", "one host"])
def test_ranks_that_wait_in_a_circle_time_out(fabric: Fabric, library: Library, hosts: list[int]) -> None:
    ranks = form(fabric, library, hosts, 2.0)

    def wait_for_each_other() -> None:
        for rank in ranks:
            rank.receive(buffer := np.ones(4), 1 - rank.rank)
            request = rank.send(buffer, 1 - rank.rank)
        request.wait(PATIENCE)

    assert failure_of(wait_for_each_other).status == TIMED_OUT


def test_a_timeout_names_the_late_rank_and_not_one_that_relays_for_it(fabric: Fabric, library: Library) -> None:
    _, relaying, last = form(fabric, library, [0, 1, 1])
    buffer = np.zeros(8, np.uint8)
    for request in [relaying.receive(buffer, 0), relaying.send(buffer, 2), last.receive(buffer.copy(), 1)]:
        assert "host0 has rank 0" in str(failure_of(request.wait))


def leave_room_for(rank: Rank, size: int) -> None:
    """Only pages that are touched take memory."""
    library, client = rank.library, rank.client.handle
    spared, piece = library.make("alloc_uninitialized", client, size), 1 << 30
    while piece >= 1 << 20:
        try:
            library.make("alloc_uninitialized", client, piece)
        except Failure:
            piece //= 2
    library.call("free", client, spared)


def test_calls_that_need_the_memory_of_another_groups_slow_message_outlast_their_timeout(slow_fabric: Fabric, library: Library) -> None:
    sender, receiver = form(slow_fabric, library, [0, 1])
    large, small = np.ones(int(1.5 * TIMEOUT * BYTES_PER_SECOND), np.uint8), np.ones(4 << 20, np.uint8)
    pairs = []
    for host in 0, 2:
        clients, group_id = [sender.client, library.connect(slow_fabric.socket(host))], sender.client.draw_id()
        pairs.append([client.join(group_id, rank, [0, host], TIMEOUT) for rank, client in enumerate(clients)])
    leave_room_for(sender, large.size + (1 << 20))
    requests = [sender.send(large, 1), receiver.receive(np.zeros_like(large), 0)]
    for late, waiting in pairs:
        requests += [late.send(small, 1), waiting.receive(np.zeros_like(small), 0)]
    assert requests[2].wait(1) == PENDING
    wait_all(requests)
