"""Any number of calls wait in their client, and take effect as if in their order."""
import ctypes
import queue
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import numpy as np
import pytest

import local_protocol as protocol
from c_api import (ABORTED, AUTO, INT32, INVALID, MISMATCH, OK, PENDING, SUM, TIMED_OUT, Library,
                   Rank, Request, check_sum, failure_of, wait_all)
from fabrics import PATIENCE, Fabric, wait_for

pytestmark = pytest.mark.sanitized

# The library copies the first at once, and leaves the second to its progress thread.
SIZES = pytest.mark.parametrize("count", [4, 1 << 17])
DONE = ctypes.CFUNCTYPE(None, ctypes.c_size_t, ctypes.c_int, ctypes.c_char_p)


def numbers(count: int, value: int = 0) -> np.ndarray:
    return np.full(count, value, np.int32)


class Listener:
    def __init__(self) -> None:
        self.heard: queue.Queue[tuple[int, int, bytes]] = queue.Queue()
        self.done = DONE(lambda number, status, message: self.heard.put((number, status, message)))

    def follow(self, requests: list[Request]) -> None:
        for number, request in enumerate(requests):
            request.library.call("notify", request.handle, self.done, ctypes.c_void_p(number))

    def take(self, count: int) -> list[tuple[int, int, bytes]]:
        return [self.heard.get(timeout=PATIENCE) for _ in range(count)]


@SIZES
@pytest.mark.parametrize("is_shared", [False, True], ids=["ordinary", "shared"])
def test_a_call_reads_what_the_one_before_it_wrote(fabric: Fabric, library: Library, count: int,
                                                   is_shared: bool) -> None:
    ranks = library.form(fabric, [0, 2])
    requests, wholes, forwarded = [], [], numbers(2 * count)
    for rank in ranks:
        whole, part = numbers(2 * count, rank.rank + 1), numbers(count)
        if is_shared:
            whole, part = rank.client.share(whole), rank.client.share(part)
        wholes.append(whole)
        requests += [rank.reduce_scatter(whole, part), rank.allgather(part, whole),
                     rank.send(whole, 1) if rank.rank == 0 else rank.receive(forwarded, 0),
                     rank.allreduce(whole[1:], whole[1:])]
    wait_all(requests[::-1])
    assert (forwarded == 3).all()
    assert all(whole[0] == 3 and (whole[1:] == 6).all() for whole in wholes)


@SIZES
def test_ranks_swap_a_buffer_in_place(fabric: Fabric, library: Library, count: int) -> None:
    ranks, arrays = library.form(fabric, [0, 2]), [numbers(count, 1), numbers(count, 2)]
    wait_all([start(array, 1 - rank.rank) for rank, array in zip(ranks, arrays)
              for start in (rank.send, rank.receive)])
    assert (arrays[0] == 2).all() and (arrays[1] == 1).all()


@pytest.mark.parametrize("shape", [(40, 4), (2, 1 << 19)])
def test_so_they_do_in_shared_memory(fabric: Fabric, library: Library, shape: tuple[int, int]) -> None:
    ranks, values = library.form(fabric, [0, 2], 20), np.random.default_rng(1).random((2, *shape))
    arrays = [rank.client.share(values[rank.rank]) for rank in ranks]
    wait_all([start(row, 1 - rank.rank) for rank in ranks for start in (rank.send, rank.receive)
              for row in arrays[rank.rank]])
    assert np.array_equal(arrays, values[::-1])


def test_a_swap_whose_send_is_never_met_times_out_and_loses_no_message(fabric: Fabric, library: Library) -> None:
    rank, peer = library.form(fabric, [0, 2], 1800)
    array = rank.client.share(numbers(4, 1))
    library.call("hold_timeout", (send := rank.send(array, 1)).handle, 1)
    library.call("group_set_timeout", rank.handle, 3)
    arriving, receive = peer.send(numbers(4, 2), 0), rank.receive(array, 1)
    assert failure_of(lambda: send.wait(PATIENCE)).status == TIMED_OUT
    wait_all([arriving, receive])
    assert (array == 2).all()


def test_so_they_do_if_its_send_is_far_back_in_its_queue(fabric: Fabric, library: Library) -> None:
    ranks, rows = library.form(fabric, [0, 2], 20), np.arange(80, dtype=np.int32).reshape(2, 40, 1)
    for rank in ranks:
        for row in rows[rank.rank]:
            rank.send(row, 1 - rank.rank)
    wait_all([rank.receive(rows[rank.rank, -1], 1 - rank.rank) for rank in ranks])
    assert rows[:, -1, 0].tolist() == [40, 0]
    wait_all([ranks[0].receive(row, 1) for row in rows[0, :-1]])
    assert rows[0, :-1, 0].tolist() == list(range(41, 80))


def test_thousands_wait_and_outlast_a_restart(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    sent = np.arange(5000, dtype=np.int32).reshape(-1, 1)
    received = np.zeros((2, *sent.shape), np.int32)
    requests = [rank.send(each, 1 - rank.rank) for rank in ranks for each in sent]
    check_sum(ranks)
    requests += [ranks[0].receive(each, 1) for each in received[0]]
    fabric.run("fault", "kill", "host0")
    fabric.run("fault", "heal")
    wait_all(requests + [ranks[1].receive(each, 0) for each in received[1]])
    assert (received == sent).all()


def test_the_first_of_every_queue_begins(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    groups = [[rank.subset([0, 1]) for rank in ranks] for _ in range(1500)]
    sends = [sender.send(numbers(1, index), 1) for index, (sender, _) in enumerate(groups)]
    wait_all([groups[-1][1].receive(last := numbers(1), 0), sends[-1]])
    assert last == len(groups) - 1


@SIZES
def test_calls_end_and_are_told_of_with_nobody_waiting(fabric: Fabric, library: Library,
                                                       count: int) -> None:
    ranks, arrays = library.form(fabric, [0, 2]), [numbers(count, 1), numbers(count, 1)]
    requests = [[rank.allreduce(array, array) for _ in range(20)] for rank, array in zip(ranks, arrays)]
    listener = Listener()
    for _ in ("before they end", "after"):
        listener.follow(requests[0])
        assert listener.take(20) == [(number, OK, b"") for number in range(20)]
        assert (arrays[0] == 1 << 20).all()
    wait_all(requests[0] + requests[1])


def test_threads_that_share_a_client_miss_no_end(make_fabric: Callable[..., Fabric], library: Library) -> None:
    """They all sleep on one word, and finish each other's calls."""
    fabric = make_fabric("--link-rate", "1Gbps", hosts_per_leaf=1)
    ranks = library.form(fabric, [0, 1])
    players = [(seed, rank.subset([0, 1])) for seed in range(4) for rank in ranks]

    def play(seed: int, rank: Rank) -> None:
        common, own, listener = random.Random(seed), random.Random(f"{seed} {rank.rank}"), Listener()
        for _ in range(40):
            array, calls = numbers(common.choice([1] * 9 + [1 << 17]), 1), common.randint(1, 4)
            requests = [rank.allreduce(array, array) for _ in range(calls)]
            if own.random() < 0.5:
                listener.follow(requests[-1:])
                listener.take(1)
            else:
                requests.pop().wait()
            assert (array == 1 << calls).all()
            wait_all(requests)

    with ThreadPoolExecutor(len(players)) as pool:
        for outcome in [pool.submit(play, *player) for player in players]:
            outcome.result(PATIENCE)


@pytest.mark.parametrize("disconnects", [False, True])
def test_calls_that_wait_end_with_their_group(fabric: Fabric, library: Library,
                                              disconnects: bool) -> None:
    rank, _ = library.form(fabric, [0, 2])
    listener = Listener()
    listener.follow([rank.barrier() for _ in range(40)])
    (rank.client.close if disconnects else rank.leave)()
    assert [each[:2] for each in listener.take(40)] == [(number, ABORTED) for number in range(40)]
    library.close()
    assert listener.heard.empty()


@pytest.mark.parametrize("hosts", [[0, 0], [0, 1]], ids=["one host", "two hosts"])
def test_a_call_that_waits_keeps_its_own_timeout(fabric: Fabric, library: Library,
                                                 hosts: list[int]) -> None:
    rank, _ = library.form(fabric, hosts, 1800)
    for _ in range(40):
        rank.send(numbers(1), 1)
    library.call("group_set_timeout", rank.handle, 1)
    hasty = rank.send(numbers(1), 1)
    library.call("hold_timeout", hasty.handle, 1)
    assert hasty.wait(1.5) == PENDING
    library.call("hold_timeout", hasty.handle, 0)
    assert failure_of(lambda: hasty.wait(PATIENCE)).status == TIMED_OUT


@pytest.mark.parametrize("hosts", [[0, 0], [0, 1]], ids=["one host", "two hosts"])
def test_so_does_one_that_waits_for_the_bytes_of_held_messages(fabric: Fabric, library: Library,
                                                               hosts: list[int]) -> None:
    (rank, _), array = library.form(fabric, hosts, 1800), numbers(1)
    for start in rank.receive, rank.send:
        library.call("hold_timeout", start(array, 1).handle, 1)
    library.call("group_set_timeout", rank.handle, 1)
    assert failure_of(lambda: rank.send(array, 0).wait(PATIENCE)).status == TIMED_OUT


def test_no_collective_takes_effect_behind_one_that_fails(fabric: Fabric, library: Library) -> None:
    ranks, arrays = library.form(fabric, [0, 2]), [numbers(4, 1), numbers(4, 1)]
    check_sum(ranks)
    requests = [request for rank, array in zip(ranks, arrays)
                for request in (rank.broadcast(numbers(4 + rank.rank), 0), rank.allreduce(array, array))]
    assert {failure_of(request.wait).status for request in requests} == {MISMATCH}
    assert all((array == 1).all() for array in arrays)


def test_a_large_input_that_is_not_mapped_harms_no_group(fabric: Fabric, library: Library) -> None:
    ranks, output = library.form(fabric, [0, 2]), numbers(1 << 17)
    failure = failure_of(lambda: ranks[0].start("allreduce", 4096, output, output.size, INT32, SUM, AUTO))
    assert failure.status == INVALID
    check_sum(ranks)


def test_no_sender_is_found_whose_receive_waits_for_its_turn(fabric: Fabric, library: Library) -> None:
    ranks, array = library.form(fabric, [0, 1, 2, 3]), numbers(1)

    def find_sender() -> int:
        library.call("find_sender", ranks[0].handle, found := numbers(1))
        return int(found[0])

    ranks[2].send(numbers(1), 0)
    wait_for(lambda: find_sender() == 2)
    for sender in 1, 2:
        ranks[0].receive(array, sender)
    assert find_sender() == -1
    ranks[3].send(numbers(1), 0)
    wait_for(lambda: find_sender() != -1)
    assert [find_sender() for _ in range(3)] == [3] * 3


def test_a_notification_may_wait_and_leave_while_its_client_disconnects(make_fabric: Callable[..., Fabric],
                                                                        library: Library) -> None:
    sender, receiver = library.form(make_fabric(), [0, 0])
    array, outcomes = numbers(16 << 20), []
    first, second = receiver.receive(numbers(1), 0), receiver.receive(array, 0)

    def finish(*_: object) -> None:
        outcomes.append(library.raw.weft_wait(second.handle, -1.0))
        receiver.leave()

    library.call("notify", first.handle, done := DONE(finish), None)
    sender.send(numbers(1), 1)
    sender.send(numbers(array.size, 1), 1)
    deadline = time.monotonic() + PATIENCE
    while array[0] == 0:
        assert time.monotonic() < deadline
    receiver.client.close()
    assert done and (outcomes == [ABORTED] or outcomes == [OK] and array.all())


def test_the_daemon_is_given_few_of_many_calls_in_many_groups(library: Library, tmp_path: Path) -> None:
    """Or eight ranks on a host would take more than a tenant has. The test plays the daemon."""
    def play_rank() -> None:
        client = library.connect(tmp_path / "s")
        for rank in list(pool.map(lambda _: client.join(client.draw_id(), 0, [0]), range(20))):
            for _ in range(75):
                rank.barrier()

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor(21) as pool:
        listener.bind(str(tmp_path / "s"))
        listener.listen()
        outcome = pool.submit(play_rank)
        with listener.accept()[0] as connection:
            memory = protocol.Memory(socket.recv_fds(connection, 1024, 1)[1][0])
            connection.send(protocol.welcome())
            for _ in range(20):
                while (header := struct.unpack_from("II", wait_for(memory.take_message)))[0] != protocol.JOIN:
                    continue
                memory.conclude(header[1])
            outcome.result(PATIENCE)
            kinds = [struct.unpack_from("I", each)[0] for each in iter(memory.take_message, b"")]
    assert 20 <= kinds.count(protocol.SUBMIT) <= 128 + 20
