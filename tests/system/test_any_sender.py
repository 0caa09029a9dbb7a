"""A rank that waits for a send from any other is told when none can come."""
import ctypes
import time

import pytest

from c_api import PEER_LOST, PENDING, TIMED_OUT, Library, check_sum
from fabrics import PATIENCE, Fabric


@pytest.mark.parametrize("reboots, pause, expected", [(True, 0.1, PEER_LOST), (False, 2.1, TIMED_OUT)])
def test_a_lost_host_is_given_up_though_it_is_back_or_rarely_asked_after(
        fabric: Fabric, library: Library, reboots: bool, pause: float, expected: int) -> None:
    waiter, lost = ranks = library.form(fabric, [0, 2])
    bystanders = library.form(fabric, [0, 2])
    check_sum(ranks, 10)
    fabric.run("fault", "kill", "host2")
    lost.client.close()
    if reboots:
        for name in "memberships", "presence":
            fabric.socket(2).with_name(name).unlink()
        fabric.run("fault", "heal")
        check_sum(bystanders, 10)
    library.call("group_set_unreachable_timeout", waiter.handle, 4.0)
    deadline = time.monotonic() + PATIENCE
    while (status := library.raw.weft_find_sender(waiter.handle, ctypes.byref(ctypes.c_int()))) == PENDING:
        assert time.monotonic() < deadline
        time.sleep(pause)
    assert status == expected
