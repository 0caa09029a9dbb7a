"""A NumPy rank closes its group with only an unmatched receive, and that aborts a message between two other ranks.

Promise (P33, P84): such a receive does not count, as in C. In the control the rank has posted none.
"""
import numpy

import fileslib


def is_aborted(posts_a_receive: bool) -> bool:
    weft = fileslib.package()
    with fileslib.Fabric() as fabric, fabric.connect(0) as client:
        key = client.draw_group_id()
        leaver, sender, receiver = (client.join(key, rank, [0, 0, 0]) for rank in range(3))
        if posts_a_receive:
            leaver.receive(numpy.ones(1), 1)
        leaver.close()
        try:
            for request in sender.send(numpy.ones(1), 2), receiver.receive(numpy.ones(1), 1):
                request.wait()
        except weft.AbortedError:
            return True
        return False


def test() -> bool:
    assert not is_aborted(posts_a_receive=False), "the control failed"
    return is_aborted(posts_a_receive=True)


fileslib.main(test)
