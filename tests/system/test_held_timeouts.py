"""A message whose timeout is held waits for its peer, and times out only once it is let go."""
import time

import numpy as np
import pytest

from c_api import INVALID, OK, PENDING, TIMED_OUT, failure_of
from fabrics import PATIENCE, wait_for

pytestmark = pytest.mark.sanitized


def held_send(ranks, timeout):
    ranks[0].library.call("group_set_timeout", ranks[0].handle, timeout)
    request = ranks[0].send(np.arange(1 << 18, dtype=np.int32), 1)
    request.library.call("hold_timeout", request.handle, 1)
    return request


@pytest.mark.parametrize("other", [0, 1], ids=["one host", "two hosts"])
def test_it_outlasts_its_timeout_and_restarts(make_fabric, library, other):
    fabric = make_fabric("--lanes", "2")
    ranks = library.form(fabric, [0, other])
    sending = held_send(ranks, 3.0)
    for _ in range(2):
        assert sending.wait(2) == PENDING
        earlier = fabric.pid("host0")
        fabric.run("fault", "kill", "host0")
        wait_for(lambda: fabric.pid("host0") != earlier)
        fabric.run("fault", "heal")
    assert sending.wait(3.5) == PENDING
    received = np.zeros(1 << 18, np.int32)
    assert ranks[1].receive(received, 0).wait() == sending.wait() == OK
    assert (received == np.arange(1 << 18)).all()


@pytest.mark.parametrize("other", [0, 1], ids=["one host", "two hosts"])
def test_once_let_go_it_has_one_timeout(fabric, library, other):
    sending = held_send(library.form(fabric, [0, other]), 1.5)
    assert sending.wait(2) == PENDING
    let_go_at = time.monotonic()
    library.call("hold_timeout", sending.handle, 0)
    assert failure_of(lambda: sending.wait(PATIENCE)).status == TIMED_OUT
    assert time.monotonic() - let_go_at > 1.3


def test_that_of_a_collective_cannot_be_held(fabric, library):
    barrier = library.form(fabric, [0, 1])[0].barrier()
    assert failure_of(lambda: library.call("hold_timeout", barrier.handle, 1)).status == INVALID
