"""A send does not succeed without its receive, nor a collective unless all ranks have made the same call."""
import ctypes
import mmap
import threading
import time
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, MISMATCH, OK, PENDING, TIMED_OUT, Library, Rank, Request, check_sum, failure_of
from fabrics import PATIENCE, Fabric, wait_for
from test_api_endings import status_of
from test_api_lists import start
from test_api_overlaps import COPY, Inverter, start_inverted
from test_api_queues import numbers
from weft._calls import Call, Kind

pytestmark = pytest.mark.sanitized

SIZES = (1000, 1 << 17, 1 << 19)  # Copied at once, by another thread, and in slices.
PLACEMENTS = ([0, 0], [0, 2])


def read_only(count: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(-1, 4 * count, prot=mmap.PROT_READ), np.int32)


@pytest.mark.parametrize("fault", ["accessor", "memory", "memory that an earlier call has"])
def test_a_send_fails_if_its_receive_cannot_write(make_fabric: Any, library: Library, fault: str) -> None:
    fabric = make_fabric("--lanes", "2")
    for hosts in PLACEMENTS:
        for count in SIZES:
            sender, receiver = library.form(fabric, hosts)
            target = numbers(count) if fault == "accessor" else read_only(count)
            if fault == "memory that an earlier call has":
                receiver.allreduce(other := numbers(count), other)
                receiver.allreduce(target, other)
            receive = (start_inverted(receiver, Kind.RECEIVE, target, target, fails=True) if fault == "accessor"
                       else receiver.receive(target, 0))
            send = sender.send(numbers(count, 4), 1)
            assert (status_of(receive), status_of(send)) == (INVALID, ABORTED)


def test_the_bytes_are_in_the_receivers_own_memory_when_the_send_ends(fabric: Fabric, library: Library) -> None:
    for hosts in PLACEMENTS:
        sender, receiver = library.form(fabric, hosts)
        for count in SIZES:
            receiver.receive(target := numbers(count), 0)
            sender.send(numbers(count, 4), 1).wait()
            assert (target == 4).all()


class BlockedReceive:
    """Its accessor waits until it is told how its write ends."""

    def __init__(self, receiver: Rank, sender: int = 0) -> None:
        self.is_writing, self.may_return, self.succeeds = threading.Event(), threading.Event(), False
        call, accessor = Call(Kind.RECEIVE, INT32, rank=sender), Inverter(target := numbers(1000))
        call.set_outputs([target])
        accessor.write = COPY(self.write)
        self.request = receiver.start("start_with_accessors", ctypes.byref(call), None, ctypes.byref(accessor))

    def write(self, *_: int) -> bool:
        self.is_writing.set()
        return self.may_return.wait(PATIENCE) and self.succeeds

    def end(self, succeeds: bool) -> int:
        self.succeeds = succeeds
        self.may_return.set()
        return status_of(self.request)


@pytest.mark.parametrize("succeeds", [False, True])
def test_a_restart_during_the_copy_changes_neither_outcome(fabric: Fabric, library: Library, succeeds: bool) -> None:
    pairs = [library.form(fabric, hosts) for hosts in ([0, 0], [0, 2], [2, 0])]
    messages = [(sender.send(numbers(1000), 1), BlockedReceive(receiver)) for sender, receiver in pairs]
    assert all(receive.is_writing.wait(PATIENCE) for _, receive in messages)
    earlier = fabric.pid("host0")
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") != earlier)
    fabric.run("fault", "heal")
    for pair in pairs:
        check_sum(pair, 10)
    assert [send.wait(0.1) for send, _ in messages] == [PENDING] * 3
    for send, receive in messages:
        assert (receive.end(succeeds), status_of(send)) == ((OK, OK) if succeeds else (INVALID, ABORTED))


def test_a_copy_that_never_ends_gets_its_host_named(fabric: Fabric, library: Library) -> None:
    sender, receiver = library.form(fabric, [0, 2], 4.0)
    receive = BlockedReceive(receiver)
    failure = failure_of(sender.send(numbers(1000), 1).wait)
    receive.end(False)
    assert failure.status == TIMED_OUT and "host2 has rank 1" in str(failure)


@pytest.mark.parametrize("is_deferred", [False, True])
def test_a_copy_that_advances_may_outlast_the_timeout(make_fabric: Any, library: Library, is_deferred: bool) -> None:
    fabric, count, timeout = make_fabric("--lanes", "2"), 2 << 20, 4.0

    def write(_: int, __: int, ___: int, size: int) -> bool:
        time.sleep(1.5 * timeout * size / (4 * count))
        return True

    requests = []
    for hosts in PLACEMENTS:
        sender, receiver = library.form(fabric, hosts, timeout)
        call, accessor = Call(Kind.RECEIVE, INT32, rank=0), Inverter(target := numbers(count))
        call.set_outputs([target])
        accessor.write = COPY(write)
        if is_deferred:  # The output is then not delivered beside the transfer.
            requests += [receiver.allreduce(target[:10], target[:10])]
        requests += [receiver.start("start_with_accessors", ctypes.byref(call), None, ctypes.byref(accessor))]
        if is_deferred:
            sender.allreduce(numbers(10), numbers(10)).wait()
        requests += [sender.send(numbers(count), 1)]
    assert set(map(status_of, requests)) == {OK}


def test_accessors_that_block_hold_up_no_other_receives_sender(fabric: Fabric, library: Library) -> None:
    receiver, sender, *others = library.form(fabric, [0, 1, 2, 3])
    blocked = []
    for other in others:
        blocked.append(BlockedReceive(receiver, other.rank))
        other.send(numbers(1000), 0)
        assert blocked[-1].is_writing.wait(PATIENCE / 2)
    for count in SIZES:
        receiver.receive(target := numbers(count), 1)
        assert sender.send(numbers(count, 4), 0).wait(PATIENCE / 2) == OK and (target == 4).all()
    assert [each.end(True) for each in blocked] == [OK] * 2


def transfer(rank: Rank, kind: Kind, root: int = 0, short_part: int | None = None) -> Request:
    """With parts of 10 elements, but for the one that this rank expects from `short_part`."""
    if kind == Kind.BROADCAST:
        return rank.broadcast(numbers(10 if short_part is None else 9), root)
    if kind == Kind.ALLTOALL:
        call, counts = Call(kind, INT32), [9 if each == short_part else 10 for each in range(rank.size)]
        call.arrays = numbers(10 * rank.size), numbers(sum(counts))
        call.set_inputs(call.arrays[:1], [10] * rank.size)
        call.set_outputs(call.arrays[1:], counts)
        return rank.start("start", ctypes.byref(call))
    own, whole = numbers(10 if short_part is None else 9), numbers(10 * rank.size) if rank.rank == root else None
    buffers = (own, whole) if kind == Kind.GATHER else (whole, own)
    return rank.start(kind.name.lower(), *buffers, own.size, INT32, root)


@pytest.mark.parametrize("kind", [Kind.BROADCAST, Kind.GATHER, Kind.SCATTER, Kind.ALLTOALL])
def test_no_rank_succeeds_if_any_differs_however_late_it_comes(make_fabric: Any, library: Library, kind: Kind) -> None:
    fabric = make_fabric(hosts_per_leaf=3)
    differences = [lambda rank: start(rank, Kind.BARRIER, [], []), lambda rank: transfer(rank, kind, short_part=0)]
    if kind != Kind.ALLTOALL:
        differences.append(lambda rank: transfer(rank, kind, root=2))
    for odd in 1, 3, 5:
        for differ in differences:
            ranks = library.form(fabric, list(range(6)))
            check_sum(ranks, 10)
            requests = [transfer(rank, kind) for rank in ranks if rank.rank != odd]
            assert [request.wait(0.02) for request in requests] == [PENDING] * 5
            assert list(map(status_of, [differ(ranks[odd]), *requests])) == [MISMATCH] * 6
            for rank in ranks:
                rank.client.close()


def test_two_ranks_that_take_each_other_for_the_root_are_told_so(fabric: Fabric, library: Library) -> None:
    requests = [rank.broadcast(numbers(10), 1 - rank.rank) for rank in library.form(fabric, [0, 2], 20.0)]
    assert list(map(status_of, requests)) == [MISMATCH] * 2
