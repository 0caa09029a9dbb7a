"""Eight ranks on a host each have as many operations in flight as a client may."""
import time

import numpy as np
import pytest

from c_api import LONG, check_sum, wait_all
from namespaces import needs_root
from test_lanes import make_lanes  # noqa: F401

RANKS = 8
IN_FLIGHT = 1024


@pytest.mark.parametrize("lanes", [1, pytest.param(4, marks=needs_root),
                                   pytest.param(8, marks=needs_root)])
def test_all_succeed_and_another_job_goes_on(make_lanes, library, lanes):  # noqa: F811
    fabric = make_lanes(lanes, *(["--switches", "kernel", "--unshaped"] if lanes > 1 else []))
    ranks = library.form(fabric, [0] * RANKS + [1] * RANKS, LONG)
    others = library.form(fabric, [0, 1], LONG)
    check_sum(ranks, 8)
    words = 512 * lanes if lanes > 1 else 8  # A packet for each lane.
    sent = np.arange(words, dtype=np.int64)
    received = np.zeros((RANKS, IN_FLIGHT, words), np.int64)

    sends = [each.send(sent, each.rank + RANKS) for _ in range(IN_FLIGHT) for each in ranks[:RANKS]]
    until = time.monotonic() + 1.5  # Beyond their first queries.
    while time.monotonic() < until:
        check_sum(others, 8)
    receives = [ranks[RANKS + rank].receive(received[rank, number], rank)
                for number in range(IN_FLIGHT) for rank in range(RANKS)]
    check_sum(others, 8)
    wait_all(sends + receives)
    assert (received == sent).all()
