"""Calls that share memory all end, and only one that succeeds overwrites an input."""
import ctypes
import mmap
import random
import time
from typing import Any, Callable

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, OK, PENDING, TIMED_OUT, UNAVAILABLE, Library, Rank, Request, failure_of, wait_all
from fabrics import PATIENCE, Fabric, wait_for
from test_api_lists import start
from test_api_queues import numbers
from weft._calls import Call, Kind

COPY = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_size_t)


class Inverter(ctypes.Structure):
    """An accessor for an array that holds its tensor inverted. The write that completes it may report a failure."""
    _fields_ = [("read", COPY), ("write", COPY), ("context", ctypes.c_void_p)]

    def __init__(self, array: Any, fails: bool = False) -> None:
        memory, written = array.view(np.uint8), []

        def at(address: int, size: int) -> Any:
            return np.frombuffer((ctypes.c_byte * size).from_address(address), np.uint8)

        def read(_: int, offset: int, to: int, size: int) -> bool:
            at(to, size)[:] = ~memory[offset:offset + size]
            return True

        def write(_: int, offset: int, source: int, size: int) -> bool:
            memory[offset:offset + size] = ~at(source, size)
            written.append(size)
            return not (fails and sum(written) == memory.size)

        super().__init__(COPY(read), COPY(write))


def start_inverted(rank: Rank, kind: Kind, source: Any, target: Any, fails: bool = False) -> Request:
    call = Call(kind, INT32, rank=1 - rank.rank)
    call.set_inputs([source])
    call.set_outputs([target])
    return rank.start("start_awaited", *map(ctypes.byref, (call, Inverter(source), Inverter(target, fails))))


def test_accessors_are_used_even_for_addresses_in_shared_memory(fabric: Fabric, library: Library) -> None:
    first, second = library.form(fabric, [0, 2])
    source, target = first.client.share(~numbers(1000, 200)), first.client.share(numbers(1000))
    wait_all([start_inverted(first, Kind.ALLREDUCE, source, target), second.allreduce(plain := numbers(1000, 1), plain)])
    assert (~target == 201).all() and (plain == 201).all()


@pytest.mark.parametrize("count", [1000, 1 << 19])
@pytest.mark.parametrize("kind", [Kind.ALLREDUCE, Kind.REDUCE_SCATTER, Kind.RECEIVE])
def test_an_accessor_whose_last_write_fails_leaves_the_input(fabric: Fabric, library: Library, kind: Kind, count: int) -> None:
    first, second = library.form(fabric, [0, 0])
    array, other = numbers(count, 1), numbers(count, 10)
    part = slice(count // 2 if kind == Kind.REDUCE_SCATTER else count)
    if kind == Kind.RECEIVE:
        first.send(array, 1)
    peer = start(second, Kind.SEND if kind == Kind.RECEIVE else kind, [other], [other[part]])
    assert failure_of(start_inverted(first, kind, array, array[part], fails=True).wait).status == INVALID
    library.raw.weft_discard(peer.handle)
    assert (array == 1).all()


@pytest.mark.parametrize("count", [1000, 1 << 19])
def test_so_does_a_list_with_a_buffer_that_is_read_only(fabric: Fabric, library: Library, count: int) -> None:
    first, second = library.form(fabric, [0, 0])
    arrays = [numbers(count), np.frombuffer(mmap.mmap(-1, 4096, prot=mmap.PROT_READ), np.int32), numbers(count)]
    second.allreduce(other := numbers(2 * count + 1024, 10), other)
    assert failure_of(start(first, Kind.ALLREDUCE, arrays, arrays).wait).status == INVALID
    assert not np.concatenate(arrays).any()


def test_a_swap_that_fails_leaves_its_input(make_fabric: Callable[..., Fabric], library: Library) -> None:
    first, second = library.form(make_fabric("--link-rate", "50Mbps"), [0, 2])
    array, message, beside = numbers(48 << 20, 1), numbers(48 << 20, 2), numbers(1 << 20)
    requests = [first.send(array, 1)]
    # This ends only once the send has copied its input.
    wait_all([start(first, Kind.RECEIVE, [], [array[:1]], rank=1, tag=1), start(second, Kind.SEND, [one := numbers(1, 1)], [], tag=1)])
    requests += [first.receive(array, 1), second.send(message, 0)]
    # And this when about as much of the large message has arrived, which takes half a minute in all.
    wait_all([start(first, Kind.RECEIVE, [], [beside], rank=1, tag=1), start(second, Kind.SEND, [message[:1 << 20]], [], tag=1)])
    first.abort("a test")
    assert [failure_of(each.wait).status for each in requests] == [ABORTED] * 3
    assert (array == one).all()


@pytest.mark.sanitized
@pytest.mark.parametrize("seed", range(3))
def test_receives_may_overwrite_the_buffers_of_sends_in_any_order(fabric: Fabric, library: Library, seed: int) -> None:
    ranks, count = library.form(fabric, [0, 2], PATIENCE), 40
    targets = random.Random(seed).choices(range(count), k=count) if seed else range(count)[::-1]
    values = np.arange(2 * count * 100, dtype=np.int32).reshape(2, count, -1)
    arrays, expected, requests = [each.client.share(values[each.rank]) for each in ranks], values.copy(), []
    for rank, rows in zip(ranks, arrays):
        requests += [rank.send(row, 1 - rank.rank) for row in rows]
        for message, target in zip(values[1 - rank.rank], targets):
            requests.append(rank.receive(rows[target], 1 - rank.rank))
            expected[rank.rank, target] = message
    wait_all(requests)
    np.testing.assert_array_equal(arrays, expected)


def test_sends_that_a_receive_waits_for_leave_slots_for_other_receives(fabric: Fabric, library: Library) -> None:
    first, second = library.form(fabric, [0, 0], 1800)
    rows = np.zeros((34_000, 1), np.int32)
    for row in rows:
        first.send(row, 1)
    first.receive(rows[-1], 1)
    second.send(numbers(1), 0).wait()
    # The first of these may begin before the sends have been hurried.
    for _ in range(2):
        second.send(numbers(1), 0)
        assert first.receive(numbers(1), 1).wait(3 * PATIENCE) == OK


def test_a_timeout_stands_still_behind_a_held_send_that_waits_for_a_held_receive(fabric: Fabric, library: Library) -> None:
    rank, relayed = library.form(fabric, [0, 2])[0], numbers(10)
    held = [rank.receive(relayed, 1), rank.send(relayed, 1)]
    for each in held:
        library.call("hold_timeout", each.handle, 1)
    library.call("group_set_timeout", rank.handle, 1.0)
    behind = rank.send(numbers(10), 1)
    assert behind.wait(3.5) == PENDING
    library.call("hold_timeout", held[1].handle, 0)
    assert failure_of(lambda: behind.wait(PATIENCE)).status in (TIMED_OUT, UNAVAILABLE)  # The second, if the daemon is starved.


@pytest.mark.parametrize("memory", ["ordinary", "shared", "one buffer"])
def test_a_call_costs_no_more_among_thousands_of_queues(fabric: Fabric, library: Library, memory: str) -> None:
    rank = library.form(fabric, [0, 0], 1800)[0]
    rows = np.zeros((12_000, 1024), np.int32)
    rows = rank.client.share(rows) if memory == "shared" else rows

    def mappings() -> int:
        with open("/proc/self/maps") as maps:
            return len(maps.readlines())

    before, seconds = mappings(), []
    for tag in range(len(rows)):
        began = time.thread_time()
        last = start(rank, Kind.RECEIVE, [], [rows[0 if memory == "one buffer" else tag, 1:2]], rank=1, tag=tag)
        seconds.append(time.thread_time() - began)
    assert mappings() - before < 6000
    rank.leave()
    wait_for(lambda: library.raw.weft_peek(last.handle) != PENDING, "the last receive to end")
    assert np.quantile(seconds[-3000:], 0.1) < 5 * np.median(seconds[:500])
