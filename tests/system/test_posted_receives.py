"""A receive of weft_post_receive's takes its message unasked, and until then fails only with its group."""
import ctypes
import time
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, OK, PEER_LOST, PENDING, TIMED_OUT, Library, Rank, Request, failure_of
from fabrics import PATIENCE, Fabric, wait_for
from weft._calls import Buffer, Call, Kind

pytestmark = pytest.mark.sanitized
on_one_host_and_two = pytest.mark.parametrize("other", [0, 1], ids=["one host", "two hosts"])


def post(rank: Rank, target: Any, sender: int, timeout: float = 1.0, kind: Kind = Kind.RECEIVE) -> Request:
    output = ctypes.pointer(Buffer(target.ctypes.data, target.size))
    call = Call(kind=kind, type=INT32, outputs=output, num_outputs=1, rank=sender, timeout_seconds=timeout)
    request = rank.start("post_receive", ctypes.byref(call))
    rank.library.in_use[request.handle.value] = target
    return request


def is_dormant(request: Request) -> bool:
    answer = ctypes.c_int()
    request.library.call("is_dormant", request.handle, ctypes.byref(answer))
    return bool(answer.value)


def need(request: Request) -> Request:
    request.library.call("hold_timeout", request.handle, 0)
    return request


@on_one_host_and_two
def test_each_takes_its_own_message_after_any_outage(fabric: Fabric, library: Library, other: int) -> None:
    ranks = library.form(fabric, [0, other])
    targets = [np.zeros(size, np.int32) for size in 15 * (1, 0, 50_000)]
    posted = [post(ranks[0], target, 1) for target in targets]
    earlier = fabric.pid("host0")
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") != earlier)
    assert posted[0].wait(2) == PENDING
    fabric.run("fault", "heal")
    assert posted[0].wait(2) == PENDING and all(map(is_dormant, posted))
    sends = [ranks[1].send(np.full(target.size, number, np.int32), 0) for number, target in enumerate(targets)]
    assert all(send.wait() == OK for send in sends) and not any(map(is_dormant, posted))
    for number, request in enumerate(posted):
        assert request.wait() == OK and (targets[number] == number).all()


@on_one_host_and_two
def test_its_sender_may_leave_until_it_is_needed(fabric: Fabric, library: Library, other: int) -> None:
    ranks = library.form(fabric, [0, other, 2])
    posted = post(ranks[0], np.zeros(1, np.int32), 1, timeout=8.0)
    ranks[1].leave()
    assert posted.wait(2) == PENDING
    sending = ranks[2].send(np.ones(1, np.int32), 0)
    later = ranks[2].receive(np.zeros(1, np.int32), 0)
    assert sending.wait(0.5) == later.wait(0) == PENDING, "the group has not failed"
    assert failure_of(lambda: need(posted).wait(PATIENCE)).status == PEER_LOST


@on_one_host_and_two
def test_once_needed_it_has_one_timeout(fabric: Fabric, library: Library, other: int) -> None:
    posted = post(library.form(fabric, [0, other])[0], np.zeros(1, np.int32), 1, timeout=1.5)
    assert posted.wait(2) == PENDING
    needed_at = time.monotonic()
    assert failure_of(lambda: need(posted).wait(PATIENCE)).status == TIMED_OUT
    assert time.monotonic() - needed_at > 1.3


def test_it_fails_with_its_group(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 1])
    posted = post(ranks[0], np.zeros(1, np.int32), 1)
    ranks[1].abort("enough")
    assert failure_of(lambda: posted.wait(PATIENCE)).status == ABORTED


def test_only_a_receive_can_be_posted(fabric: Fabric, library: Library) -> None:
    rank = library.form(fabric, [0, 1])[0]
    assert failure_of(lambda: post(rank, np.zeros(1, np.int32), 1, kind=Kind.BROADCAST)).status == INVALID
