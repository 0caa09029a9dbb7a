"""One client of a tenant has all of its share of requests in flight. A call by its other client fails, where it should wait.

Promise (P37): a client may have any number of operations in flight. In the control the first client has half as many.
"""
import numpy

import fileslib
from tenantlib import MALLORY, acting_as, shared_fabric

SHARE = 8192


def fails(in_flight: int) -> bool:
    weft, word = fileslib.package(), numpy.ones(1)
    with shared_fabric() as fabric:
        weft.connect(fabric.sock(0)).close()  # Loads the library, from a folder that only root can read.
        with acting_as(MALLORY):
            first, second = weft.connect(fabric.sock(0)), weft.connect(fabric.sock(0))
        with first, second:
            busy, other = (client.join(client.draw_group_id(), 0, [0, 1], timeout=100) for client in (first, second))
            for tag in range(in_flight):
                busy.send(word, 1, tag=tag)
            busy.find_sender()  # The daemon answers once it has read the sends.
            try:
                other.send(word, 1).wait(timeout=2)
            except (weft.Error, weft.StillPendingError) as error:
                return "too many operations in flight" in str(error)
    return False


def test() -> bool:
    assert not fails(SHARE // 2), "the control failed"
    return fails(SHARE)


fileslib.main(test)
