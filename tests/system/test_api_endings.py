"""A call ends once: its slot decides the outcome, its memory is let go, and only then is anybody told."""
import os
import signal
import time
from typing import Callable

import numpy as np
import pytest

from c_api import ABORTED, LONG, OK, PENDING, Library, Rank, Request, check_sum, on_each, wait_all
from fabrics import PATIENCE, Fabric
from test_api_lists import start
from test_api_queues import DONE, Listener, numbers
from test_api_waiting import frozen
from weft._calls import Kind

pytestmark = pytest.mark.sanitized

PARTINGS = pytest.mark.parametrize("part", [Rank.leave, lambda rank: rank.library.call("prepare_exit", rank.client.handle)],
                                   ids=["group_destroy", "prepare_exit"])


def status_of(request: Request) -> int:
    return request.library.raw.weft_wait(request.handle, float(PATIENCE))


@PARTINGS
@pytest.mark.parametrize("reader", ["a collective that waits", "the daemon"])
def test_a_receive_that_has_arrived_is_delivered_before_its_rank_has_left(
        fabric: Fabric, library: Library, part: Callable[[Rank], None], reader: str) -> None:
    leaver, sender = ranks = library.form(fabric, [0, 2])
    check_sum(ranks)
    ordinary, shared, other = numbers(100), leaver.client.share(numbers(100)), numbers(100)
    if reader == "the daemon":
        leaver.send(shared, 1)
    else:
        leaver.allreduce(other, other)
        leaver.allreduce(ordinary, other)
    receive = start(leaver, Kind.RECEIVE, [], [ordinary, shared], rank=1)
    sender.send(numbers(200, 4), 0).wait()
    with frozen(fabric.pid("host0")):
        part(leaver)
        assert (ordinary == 4).all()
        ordinary[:] = 99
    assert receive.wait() == OK and (ordinary == 99).all() and (shared == 4).all()


@PARTINGS
def test_a_receive_that_has_not_arrived_by_then_fails_with_its_send(
        fabric: Fabric, library: Library, part: Callable[[Rank], None]) -> None:
    [rank], array = library.form(fabric, [0]), numbers(1)
    with frozen(fabric.pid("host0")):
        requests = [rank.send(numbers(1, 7), 0), rank.receive(array, 0)]
        part(rank)
    assert list(map(status_of, requests)) == [ABORTED, ABORTED] and array == 0


def test_so_does_one_whose_bytes_reach_the_daemon_before_it_hears_of_that(fabric: Fabric, library: Library) -> None:
    def attempt() -> None:
        leaver, sender = ranks = library.form(fabric, [0, 2])
        receive = leaver.receive(array := numbers(100), 1)
        check_sum(ranks)
        # The daemons take turns: the open leaves, it is answered, and the data leaves.
        with frozen(receiving_daemon):
            send = sender.send(numbers(100, 4), 0)
            time.sleep(0.03)
            os.kill(sending_daemon, signal.SIGSTOP)
        time.sleep(0.03)
        with frozen(receiving_daemon):
            os.kill(sending_daemon, signal.SIGCONT)
            time.sleep(0.03)
            leaver.leave()
            expected = OK if array.any() else ABORTED
            array[:] = 99
        assert status_of(receive) == expected and (array == 99).all()
        assert expected == OK or status_of(send) > PENDING

    receiving_daemon, sending_daemon = fabric.pid("host0"), fabric.pid("host2")
    for _ in range(5):
        attempt()


@pytest.mark.parametrize("reuse", ["free", "overwrite"])
def test_a_daemon_sends_nothing_that_a_disconnected_sender_has_reused(fabric: Fabric, library: Library, reuse: str) -> None:
    def attempt() -> None:
        sender, receiver = ranks = library.form(fabric, [0, 2])
        source, target = sender.client.share(numbers(2000, 7)), numbers(2000)
        send = sender.send(source, 1)

        def reuse_source(*_: object) -> None:
            status_of(send)
            sender.client.free(source) if reuse == "free" else source.fill(8)

        done = DONE(reuse_source)
        library.call("notify", send.handle, done, None)
        check_sum(ranks)
        with frozen(fabric.pid("host0")):
            receive = receiver.receive(target, 0)
            assert receive.wait(0.05) == PENDING
            sender.client.close()
        assert status_of(receive) > PENDING or (target == 7).all()

    for _ in range(5):
        attempt()


def test_a_receive_whose_send_has_succeeded_does_so_too_when_its_client_disconnects(fabric: Fabric, library: Library) -> None:
    leaver, sender = library.form(fabric, [0, 2])
    array, heard = leaver.client.share(numbers(100, 1)), []
    leaver.send(array, 1)
    done = DONE(lambda _, status, __: heard.append((status, set(array))))
    library.call("notify", leaver.receive(array, 1).handle, done, None)
    sender.send(numbers(100, 2), 0).wait()
    with frozen(fabric.pid("host0")):
        leaver.client.close()
    assert heard == [(OK, {2})]


def test_notifications_run_one_at_a_time_while_their_client_disconnects(fabric: Fabric, library: Library) -> None:
    rank = library.form(fabric, [0, 2])[0]
    first, second = (rank.receive(numbers(1), 1) for _ in range(2))
    listener, heard_meanwhile = Listener(), []

    def follow_the_second(*_: object) -> None:
        time.sleep(0.2)  # The later it comes, the more likely is the fault. No time can fail the test.
        listener.follow([second])
        time.sleep(0.2)
        heard_meanwhile.append(listener.heard.qsize())

    done = DONE(follow_the_second)
    library.call("notify", first.handle, done, None)
    rank.client.close()
    assert heard_meanwhile == [0] and listener.heard.qsize() == 1


def test_polling_does_not_take_over_a_copy_that_another_thread_makes(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 0])
    parts = [[(8 << 20) + 50_000, 1000], [1000, 1000]]
    arrays = [np.zeros((2, sum(each)), np.int32) for each in parts]
    for step in range(1, 40):
        requests = []
        for rank, counts, (source, target) in zip(ranks, parts, arrays):
            source[:] = step
            raw = np.ctypeslib.as_ctypes(np.array(counts, np.uintp))
            requests.append(start(rank, Kind.ALLTOALL, [source], [target], input_counts=raw, output_counts=raw))
        while requests[0].wait(0.0) == PENDING:
            pass
        assert requests[1].wait() == OK and (arrays[0] == step).all()


def test_waiting_for_the_last_collective_takes_no_longer_than_for_each(fabric: Fabric, library: Library) -> None:
    """A lost wake-up costs each step a second."""
    steps = 15
    ranks = library.form(fabric, [0, 1, 2, 3], LONG)
    check_sum(ranks)

    def seconds_for(order: int) -> float:
        def make_steps(rank: Rank) -> None:
            for _ in range(steps):
                wait_all([rank.allreduce(each, each) for each in (numbers(32 << 10), numbers(1))][::order])

        began = time.monotonic()
        on_each(ranks, make_steps)
        return time.monotonic() - began

    assert any(seconds_for(-1) < 2 * seconds_for(1) + steps / 3 for _ in range(3))
