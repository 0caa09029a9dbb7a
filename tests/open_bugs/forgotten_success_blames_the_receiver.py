"""A delivered send is told that its receiver left without starting it, if the receiver's host has forgotten the success.

The sender's daemon is down from before the receive ends until that user has finished 10,000 more groups on the receiver's host.
In the control there are ten."""
import os
import sys

import apilib
from c_api import OK, PEER_LOST
from fabrics import PATIENCE
from test_api_endings import status_of
from test_api_joint_outcomes import BlockedReceive
from test_api_power_cuts import kill
from test_api_queues import numbers


def outcome(later_groups: int) -> int:
    with apilib.running(sys.argv[1]) as (fabric, library):
        sender, receiver = library.form(fabric, [0, 2], 5 * PATIENCE)
        send, receive = sender.send(numbers(1000), 1), BlockedReceive(receiver)
        assert receive.is_writing.wait(PATIENCE)
        kill(fabric, 0)
        assert receive.end(True) == OK
        receiver.leave()
        for _ in range(later_groups):
            rank = receiver.client.join(os.urandom(16), 0, [2])
            rank.barrier().wait()
            rank.leave()
        fabric.run("fault", "heal")
        status = status_of(send)
        reason = library.raw.weft_last_error()
    print(f"after {later_groups} groups: {status} {reason if status != OK else ''}")
    return status


assert outcome(10) == OK
sys.exit(outcome(10_000) == PEER_LOST)
