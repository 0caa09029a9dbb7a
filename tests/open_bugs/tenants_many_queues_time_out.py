"""A tenant's messages, each under a tag of its own, time out while they wait their turn on a slow link that is busy with them.

Broken: P27, "a timeout means no progress". In the control the same messages have one tag.
"""
import numpy

import fileslib
from tenantlib import MALLORY, acting_as, shared_fabric

MESSAGES, BYTES, TIMEOUT = 1000, 8192, 3


def times_out(tags: int) -> bool:
    weft, sent, received = fileslib.package(), numpy.ones(BYTES, numpy.uint8), numpy.zeros((MESSAGES, BYTES), numpy.uint8)
    with shared_fabric("10Mbps") as fabric:
        weft.connect(fabric.sock(0)).close()  # Loads the library, from a folder that only root can read.
        with acting_as(MALLORY):
            first, second = weft.connect(fabric.sock(0)), weft.connect(fabric.sock(1))
        with first, second:
            key = first.draw_group_id()
            sender, receiver = (client.join(key, rank, [0, 1], timeout=TIMEOUT) for rank, client in enumerate([first, second]))
            try:
                calls = [call for number in range(MESSAGES) for call in (
                    receiver.receive(received[number], 0, tag=number % tags), sender.send(sent, 1, tag=number % tags))]
                for call in calls:
                    call.wait()
            except weft.Error as error:
                print(error)
                return "made no progress" in str(error)
    return False


def test() -> bool:
    assert not times_out(1), "the control failed"
    return times_out(MESSAGES)


fileslib.main(test)
