"""Questions about sends and receives that have yet to meet name no rank that has left."""
import ctypes

import pytest

from c_api import OK, PENDING, Library, Rank, check_sum
from fabrics import Fabric, wait_for
from test_api_queues import numbers

PLACEMENTS = pytest.mark.parametrize("hosts", [[0, 0, 1], [0, 2, 1]], ids=str)


def find_sender(rank: Rank) -> int | None:
    sender = ctypes.c_int()
    return sender.value if rank.library.call("find_sender", rank.handle, ctypes.byref(sender)) == OK else None


def offer(rank: Rank, receiver: int, announces: bool = True) -> bool:
    is_awaited = ctypes.c_int()
    rank.library.call("offer_send", rank.handle, receiver, announces, ctypes.byref(is_awaited))
    return bool(is_awaited.value)


@PLACEMENTS
def test_an_offer_ends_when_its_rank_leaves(fabric: Fabric, library: Library, hosts: list[int]) -> None:
    receiver, leaver, other = ranks = library.form(fabric, hosts)
    check_sum(ranks, 10)
    wait_for(lambda: not offer(leaver, 0) and find_sender(receiver) == 1, "the offer")
    leaver.leave()
    wait_for(lambda: find_sender(receiver) is None, "the offer to end")
    assert library.call("find_tag", receiver.handle, 0, ctypes.byref(ctypes.c_int())) == PENDING
    wait_for(lambda: not offer(other, 0) and find_sender(receiver) == 2, "another offer")


@PLACEMENTS
def test_no_send_is_awaited_by_a_rank_that_has_left(fabric: Fabric, library: Library, hosts: list[int]) -> None:
    sender, leaver, _ = ranks = library.form(fabric, hosts)
    check_sum(ranks, 10)
    leaver.receive(numbers(10), 0)
    wait_for(lambda: offer(sender, 1, announces=False), "the receive")
    leaver.leave()
    wait_for(lambda: not offer(sender, 1, announces=False), "the receive to end")
