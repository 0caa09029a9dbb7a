"""A caller who waits makes its own copies, and can bound its wait for the daemon."""
import contextlib
import ctypes
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from c_api import (AUTO, INT32, OK, PENDING, SUM, UNAVAILABLE, Library, Rank, Request, check_sum, failure_of, on_each,
                   wait_all)
from fabrics import PATIENCE, Fabric, wait_for
from test_api_queues import Listener, numbers
from weft._calls import Buffer, Call

pytestmark = pytest.mark.sanitized

# The first is copied before the daemon hears of it, and the second beside the transfer.
SIZES = pytest.mark.parametrize("count", [1 << 18, 1 << 20])


def start_awaited_sum(rank: Rank, array: np.ndarray) -> Request:
    whole = ctypes.pointer(Buffer(array.ctypes.data, array.size))
    call = Call(type=INT32, inputs=whole, num_inputs=1, outputs=whole, num_outputs=1)
    return rank.start("start_awaited", ctypes.byref(call), None, None)


def sleeps_of(threads: set[str]) -> int:
    lines = [line for each in threads for line in Path(f"/proc/self/task/{each}/status").read_text().splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith("voluntary_ctxt_switches"))


@SIZES
@pytest.mark.parametrize("has_request", [False, True], ids=["blocking", "awaited"])
def test_a_call_that_is_waited_for_wakes_no_other_thread(make_fabric: Any, library: Library, count: int,
                                                         has_request: bool) -> None:
    fabric, calls = make_fabric("--unshaped"), 20
    before = set(os.listdir("/proc/self/task"))
    ranks = library.form(fabric, [0, 2])
    threads = [each for each in os.listdir("/proc/self/task") if each not in before]  # Oldest first.
    wait_all([rank.barrier() for rank in ranks])
    woken: list[int] = []  # For each call, how many of its rank's threads woke meanwhile.

    def add_up(rank: Rank) -> None:
        watchdog, progress = threads[2 * rank.rank:2 * rank.rank + 2]
        counts = {(each, sleeps_of({each})) for each in (watchdog, progress)}
        for _ in range(calls):
            array = numbers(count, 1 + rank.rank)
            if has_request:
                start_awaited_sum(rank, array).wait()
            else:
                library.call("allreduce", rank.handle, array, array, count, INT32, SUM, AUTO, None)
            assert (array == 3).all()
            earlier, counts = counts, {(each, sleeps_of({each})) for each in (watchdog, progress)}
            woken.append(len(counts - earlier))

    sleeps, began = sleeps_of(set(threads)), time.monotonic()
    on_each(ranks, add_up)
    ticks_of_watchdogs = len(ranks) * (1 + time.monotonic() - began)
    # Each tick wakes the watchdog and the progress thread, and both may then wait for the lock.
    assert sleeps_of(set(threads)) - sleeps < calls / 4 + 4 * ticks_of_watchdogs
    # In a slow build that leaves room for a sleep in every call. But no tick wakes one thread alone.
    assert woken.count(1) + max(woken.count(2) - ticks_of_watchdogs, 0) < calls / 2


@SIZES
@pytest.mark.parametrize("asking", ["test", "peek", "notify"])
def test_an_awaited_call_goes_on_by_itself_once_it_is_asked_about(fabric: Fabric, library: Library, count: int,
                                                                  asking: str) -> None:
    ranks, arrays, listener = library.form(fabric, [0, 2]), [numbers(count, 1), numbers(count, 2)], Listener()
    first = start_awaited_sum(ranks[0], arrays[0])
    if asking == "test":
        assert first.wait(0.0) == PENDING
    elif asking == "peek":
        assert library.call("peek", first.handle) == PENDING
    else:
        listener.follow([first])
    assert start_awaited_sum(ranks[1], arrays[1]).wait(PATIENCE) == OK
    wait_for(lambda: (arrays[0] == 3).all(), "the result of the rank that does not wait")
    first.wait()


def test_a_question_with_a_limit_ends_although_the_daemon_is_frozen(fabric: Fabric, library: Library) -> None:
    ranks, sender = library.form(fabric, [0, 2]), ctypes.c_int()

    def find(seconds: float) -> int:
        return library.call("find_sender_within", ranks[0].handle, 0, seconds, ctypes.byref(sender))

    send = ranks[1].send(numbers(4, 7), 0)
    wait_for(lambda: find(1.0) == OK, "the send")
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    try:
        wait_for(lambda: Path(f"/proc/{daemon}/stat").read_text().split()[2] == "T", "the daemon to stop")
        # More than a client has slots.
        assert all(find(1e-5) == PENDING for _ in range(100_000))
    finally:
        os.kill(daemon, signal.SIGCONT)
    wait_for(lambda: find(1.0) == OK, "an answer")
    wait_all([ranks[0].receive(received := numbers(4), sender.value), send])
    assert (received == 7).all()
    check_sum(ranks)


def sender_to(rank: Rank, seconds: float, tag: int = 0) -> int | None:
    sender = ctypes.c_int()
    status = rank.library.call("find_sender_within", rank.handle, tag, seconds, ctypes.byref(sender))
    return sender.value if status == OK else None


@contextlib.contextmanager
def frozen(daemon: int) -> Iterator[None]:
    os.kill(daemon, signal.SIGSTOP)
    try:
        threads = list(Path(f"/proc/{daemon}/task").iterdir())
        wait_for(lambda: all("\nState:\tT" in (each / "status").read_text() for each in threads), "the daemon to stop")
        yield
    finally:
        os.kill(daemon, signal.SIGCONT)


def leave_a_question_behind(fabric: Fabric, rank: Rank) -> None:
    with frozen(fabric.pid("host0")):
        assert sender_to(rank, 0.0) is None


def test_a_question_gets_its_whole_limit_after_one_that_was_late(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], PATIENCE) == 1, "the send")
    with ThreadPoolExecutor() as pool, frozen(fabric.pid("host0")):
        assert sender_to(ranks[0], 0.0) is None
        answer = pool.submit(sender_to, ranks[0], PATIENCE)
        wait([answer], timeout=0.2)
    assert answer.result() == 1


def test_a_late_answer_goes_to_the_next_call_with_its_tag(fabric: Fabric, library: Library) -> None:
    """So a limit that is always too short still finds the sender."""
    ranks = library.form(fabric, [0, 2])
    ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], PATIENCE) == 1, "the send")
    leave_a_question_behind(fabric, ranks[0])
    assert sender_to(ranks[0], PATIENCE, tag=1) is None
    with frozen(fabric.pid("host0")):
        assert sender_to(ranks[0], 0.0) == 1


def test_late_answers_cost_no_sender_its_turn(fabric: Fabric, library: Library) -> None:
    ranks, named = library.form(fabric, [0, 1, 2]), []
    for rank in ranks[1:]:
        rank.send(numbers(4), 0)
        wait_for(lambda rank=rank: sender_to(ranks[0], PATIENCE) == rank.rank, "the send")
    for _ in range(4):
        leave_a_question_behind(fabric, ranks[0])
        named.append(sender_to(ranks[0], -1.0))
    assert named == [1, 2, 1, 2]


def test_a_late_answer_names_no_send_that_has_been_received_since(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    send = ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], PATIENCE) == 1, "the send")
    leave_a_question_behind(fabric, ranks[0])
    wait_all([ranks[0].receive(numbers(4), 1), send])
    assert sender_to(ranks[0], PATIENCE) is None


def test_late_questions_about_many_tags_leave_room_for_calls(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    with frozen(fabric.pid("host0")):
        assert all(sender_to(ranks[0], 0.0, tag) is None for tag in range(1, 100_000))
    check_sum(ranks)
    ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], 0.0) == 1, "the send")


def test_polls_of_many_tags_find_a_send_with_the_last(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2], timeout=2 * PATIENCE)
    ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], PATIENCE) == 1, "the send")
    leave_a_question_behind(fabric, ranks[0])
    with frozen(fabric.pid("host0")):
        assert all(sender_to(ranks[0], 0.0, tag) is None for tag in range(1, 300))
    for _ in range(2):  # The second finds all those answered, and needs their slots.
        assert sender_to(ranks[0], -1.0, tag=300) is None
    with frozen(fabric.pid("host0")):
        assert sender_to(ranks[0], 0.0) == 1
    wait_for(lambda: 1 in [sender_to(ranks[0], 0.0, tag) for tag in reversed(range(300))], "the sender")


def test_a_late_answer_does_not_hide_a_failure(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2], timeout=2 * PATIENCE)
    ranks[1].send(numbers(4), 0)
    wait_for(lambda: sender_to(ranks[0], PATIENCE) == 1, "the send")
    leave_a_question_behind(fabric, ranks[0])
    assert sender_to(ranks[0], PATIENCE, tag=1) is None
    ranks[1].abort("on purpose")
    failure = failure_of(lambda: wait_for(lambda: sender_to(ranks[0], PATIENCE, tag=1), "the abort"))
    assert failure_of(lambda: sender_to(ranks[0], -1.0)).status == failure.status


def test_a_question_that_was_left_behind_does_not_give_a_daemon_up(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2], timeout=PATIENCE)
    with frozen(fabric.pid("host0")):
        library.call("group_set_timeout", ranks[0].handle, 3.0)
        assert sender_to(ranks[0], 0.0) is None
        library.call("group_set_timeout", ranks[0].handle, PATIENCE)
        time.sleep(5)
    check_sum(ranks)


def test_questions_with_a_limit_time_out_while_the_daemon_is_down(fabric: Fabric, library: Library) -> None:
    rank = library.form(fabric, [0, 2], timeout=1.0)[0]
    before = fabric.pid("host0")
    fabric.run("fault", "kill", "host0", "--for", "5s")
    wait_for(lambda: fabric.pid("host0") is None, "the daemon to die")
    assert sender_to(rank, 0.0, tag=1) is None
    assert failure_of(lambda: wait_for(lambda: sender_to(rank, 0.1), "an error")).status == UNAVAILABLE

    # The other tag's question has failed too, but that is no news once the daemon is back.
    library.call("group_set_timeout", rank.handle, PATIENCE)
    wait_for(lambda: fabric.pid("host0") not in (None, before), "a new daemon")
    assert sender_to(rank, PATIENCE) is None
    assert sender_to(rank, PATIENCE, tag=1) is None


def test_threads_that_poll_get_each_message_once_while_daemons_restart(fabric: Fabric, library: Library) -> None:
    """Other threads ask too and receive nothing, so questions pass from thread to thread."""
    messages, ranks, is_over = 150, library.form(fabric, [0, 0, 2]), threading.Event()

    def send(rank: Rank) -> None:
        for number in range(messages):
            library.call("send", rank.handle, numbers(4, number), 4, INT32, 0, None)

    def add_up(rank: Rank) -> None:
        for count in 1 << 17, 1 << 18, 1 << 20:
            request = start_awaited_sum(rank, array := numbers(count, 1))
            while request.wait(random.choice([0.0, 1e-4, 1e-2])) == PENDING:
                pass
            assert (array == len(ranks)).all()

    def poll(tag: int) -> int | None:
        return sender_to(ranks[0], random.choice([0.0, 2e-5, 1e-3]), tag)

    def only_ask(tag: int) -> None:
        while not is_over.wait(1e-4):
            poll(tag)

    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(work, each) for work, all_of in [(send, ranks[1:]), (add_up, ranks), (only_ask, [0, 0, 1])]
                for each in all_of]
        try:
            received, deadline = {1: 0, 2: 0}, time.monotonic() + PATIENCE
            while (total := sum(received.values())) < 2 * messages:
                assert time.monotonic() < deadline
                if (sender := poll(0)) is None:
                    continue
                assert received[sender] < messages
                ranks[0].receive(message := numbers(4), sender).wait()
                assert (message == received[sender]).all()
                received[sender] += 1
                if total % 100 == 20:
                    fabric.run("fault", "kill", "host0", "--for", "20ms")
            assert sender_to(ranks[0], PATIENCE) is None
        finally:
            is_over.set()
    for job in jobs:
        job.result()
