"""A receive whose buffer an earlier call still has: its send ends with it, and all calls take effect in their order."""
import ctypes
import mmap
import random

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, OK, PENDING, TIMED_OUT, Library, Rank, Request, wait_all
from fabrics import PATIENCE, Fabric
from slow_pages import SlowPages
from test_api_endings import status_of
from test_api_lists import start
from test_api_overlaps import Inverter
from test_api_queues import numbers
from weft._calls import Call, Kind

pytestmark = pytest.mark.sanitized

SIZES = (1000, 1 << 17, 1 << 19)  # Copied at once, by another thread, and in slices.


def start_with(rank: Rank, kind: Kind, array: np.ndarray, peer: int, accessor: Inverter) -> Request:
    call = Call(kind, INT32, rank=peer)
    call.set_inputs([array])
    call.set_outputs([array])
    return rank.start("start_with_accessors", *map(ctypes.byref, (call, accessor, accessor)))


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_send_ends_as_its_receive_does_behind_calls_that_need_its_sender(fabric: Fabric, library: Library, fails: bool,
                                                                           is_shared: bool) -> None:
    for count in SIZES:
        sender, receiver = library.form(fabric, [0, 2], PATIENCE / 2)
        array, total = receiver.client.share(numbers(count, 1)) if is_shared else numbers(count, 1), numbers(count)
        sums = [receiver.allreduce(total, total), receiver.allreduce(array, total)]
        receive = start_with(receiver, Kind.RECEIVE, array, 0, Inverter(array, fails))
        sent = status_of(sender.send(numbers(count, 4), 1))
        assert sent == (ABORTED if fails else OK) and (array == (1 if fails else ~4)).all()
        assert status_of(receive) == (INVALID if fails else OK)
        if not fails:
            sums += [sender.allreduce(numbers(count, 20), numbers(count)) for _ in range(2)]
        assert set(map(status_of, sums)) == {ABORTED if fails else OK} and (fails or (total == 21).all())


def test_a_receive_whose_send_has_ended_needs_its_memory_no_more(fabric: Fabric, library: Library) -> None:
    sender, receiver = library.form(fabric, [0, 2])
    array, total = np.frombuffer(mmap.mmap(-1, 4096), np.int32), numbers(1024)
    array[:] = 1
    requests = [receiver.allreduce(total, total), receiver.allreduce(array, total), receiver.receive(array, 0)]
    sender.send(numbers(1024, 4), 1).wait()
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(array.ctypes.data), 4096, mmap.PROT_READ) == 0
    wait_all([sender.allreduce(numbers(1024, 20), numbers(1024)) for _ in range(2)] + requests)
    assert (array == 4).all() and (total == 21).all()


@pytest.mark.parametrize("is_shared", [False, True])
def test_receives_into_one_buffer_take_their_sends_in_any_order(fabric: Fabric, library: Library, is_shared: bool) -> None:
    receiver, *senders = library.form(fabric, [0, 0, 1, 2, 3], PATIENCE / 2)
    draw = random.Random(1)
    for count in SIZES * 3:
        array, expected = receiver.client.share(numbers(count, 0)) if is_shared else numbers(count, 0), numbers(count, 0)
        parts = [draw.choice([slice(None), slice(draw.randrange(count), None), slice(0, draw.randint(1, count), 3)])
                 for _ in senders]
        messages = [np.arange(array[part].size, dtype=np.int32) * sender.rank for sender, part in zip(senders, parts)]
        receives = [start(receiver, Kind.RECEIVE, [], [array[part]], rank=sender.rank) for sender, part in zip(senders, parts)]
        for part, message in zip(parts, messages):
            expected[part] = message
        for index in draw.sample(range(len(senders)), len(senders)):
            senders[index].send(messages[index], 0).wait()
        wait_all(receives)
        assert (array == expected).all()


def test_an_overtaken_sum_in_place_reads_the_old_bytes_and_leaves_the_new(fabric: Fabric, library: Library) -> None:
    sender, receiver = library.form(fabric, [0, 2], PATIENCE / 2)
    for count in SIZES:
        array, gate, theirs = ~numbers(count, 1), numbers(10), numbers(count, 20)
        requests = [receiver.receive(gate, 0), receiver.allreduce(gate, gate),
                    start_with(receiver, Kind.ALLREDUCE, array, 0, Inverter(array)),
                    start(receiver, Kind.RECEIVE, [], [array[100:200]], rank=0, tag=1)]
        start(sender, Kind.SEND, [numbers(100, 4)], [], rank=1, tag=1).wait()
        wait_all([sender.send(numbers(10), 1), sender.allreduce(numbers(10), numbers(10)), sender.allreduce(theirs, theirs),
                  *requests])
        assert (theirs == 21).all() and (array[100:200] == 4).all() and (np.delete(array, slice(100, 200)) == ~21).all()


@pytest.mark.parametrize("count", SIZES)
def test_overtaken_calls_pass_their_results_on(fabric: Fabric, library: Library, count: int) -> None:
    sender, receiver = library.form(fabric, [0, 2], PATIENCE / 4)
    draw = random.Random(count)
    for _ in range(6):
        array = np.arange(count, dtype=np.int32)
        expected, requests, sums, messages = array.copy(), [], [], []
        for tag in range(3):
            for _ in range(2):
                part = slice(draw.randrange(count // 2), draw.randint(count // 2, count), draw.choice([1, 1, 3]))
                requests.append(start(receiver, Kind.ALLREDUCE, [array[part]], [array[part]]))
                expected[part] += 20
                sums.append(expected[part].copy())
            part = slice(draw.randrange(count // 2), draw.randint(count // 2, count), draw.choice([1, 2]))
            requests.append(start(receiver, Kind.RECEIVE, [], [array[part]], rank=0, tag=tag))
            expected[part] = -np.arange(array[part].size) - tag
            messages.append((tag, expected[part].copy()))
        for tag, message in draw.sample(messages, len(messages)):
            start(sender, Kind.SEND, [message], [], rank=1, tag=tag).wait()
        for total in sums:
            sender.allreduce(theirs := numbers(total.size, 20), theirs).wait()
            assert (theirs == total).all()
        wait_all(requests)
        assert (array == expected).all()


def test_a_sender_waits_while_a_result_has_yet_to_pass_through_an_accessor(fabric: Fabric, library: Library) -> None:
    sender, receiver = library.form(fabric, [0, 2])
    array, theirs = ~numbers(1000, 1), numbers(1000, 20)
    sums = [start_with(receiver, Kind.ALLREDUCE, array, 0, Inverter(array)) for _ in range(2)]
    receive, send = start_with(receiver, Kind.RECEIVE, array, 0, Inverter(array)), sender.send(numbers(1000, 4), 1)
    assert send.wait(0.2) == PENDING
    wait_all([*[sender.allreduce(theirs, theirs) for _ in range(2)], *sums, send, receive])
    assert (theirs == 42).all() and (array == ~4).all()


@pytest.mark.parametrize("count", SIZES)
def test_a_swap_by_accessors_over_bytes_that_are_sent_in_place(fabric: Fabric, library: Library, count: int) -> None:
    ranks = library.form(fabric, [0, 2], PATIENCE / 4)
    arrays = [rank.client.share(numbers(count, 1 + rank.rank)) for rank in ranks]
    halves = slice(count // 2), slice(count // 2, None)
    for expected in (~2, ~1), (1, 2):
        requests = [rank.send(array, 1 - rank.rank) for rank, array in zip(ranks, arrays)]
        requests += [start_with(rank, Kind.RECEIVE, array, 1 - rank.rank, Inverter(array)) for rank, array in zip(ranks, arrays)]
        wait_all(requests)
        assert all((array == value).all() for array, value in zip(arrays, expected))
    for rank, array in zip(ranks, arrays):
        rank.client.free(array)
    arrays = [rank.client.share(numbers(count, 1 + rank.rank)) for rank in ranks]
    requests = [rank.send(array[half], 1 - rank.rank) for rank, array in zip(ranks, arrays) for half in halves]
    wait_all(requests + [start_with(rank, Kind.RECEIVE, array[half], 1 - rank.rank, Inverter(array[half]))
                         for rank, array in zip(ranks, arrays) for half in halves])
    assert (arrays[0] == ~2).all() and (arrays[1] == ~1).all()


def test_receives_that_wait_for_each_others_senders_time_out(fabric: Fabric, library: Library) -> None:
    ranks, requests = library.form(fabric, [0, 2], 5.0), []
    idle_id = ranks[0].client.draw_id()
    for rank in ranks:
        array, beside = np.split(rank.client.share(numbers(2000)), 2)  # The daemon uses both in place.
        rank.client.join(idle_id, rank.rank, [0, 2]).receive(beside, 1 - rank.rank)
        requests += [rank.send(array, 1 - rank.rank), start_with(rank, Kind.RECEIVE, array, 1 - rank.rank, Inverter(array))]
    assert TIMED_OUT in list(map(status_of, requests[::2]))


def test_a_sender_outlasts_a_long_copy_that_its_receive_waits_behind(fabric: Fabric, library: Library) -> None:
    count, timeout, sends, others = 2 << 20, 4.0, [], []
    for lies_over_input in False, True:  # All the memory is then tested before the copy.
        receiver, first, second = library.form(fabric, [0, 0, 2], timeout)
        slow = SlowPages(count, 1.6 * timeout)
        if lies_over_input:
            others += [start_with(receiver, Kind.SEND, slow.array[:10], 2, Inverter(numbers(10)))]
        others += [receiver.receive(slow.array, 1), first.send(numbers(count), 0)]
        assert slow.is_touched.wait(PATIENCE)
        if lies_over_input:
            others += [second.receive(numbers(10), 0)]
        others += [receiver.receive(numbers(1 << 17), 2)]
        sends += [second.send(numbers(1 << 17), 0)]
    assert set(map(status_of, sends + others)) == {OK}  # A wait for a receive would make its copy.
