"""A send fails though its receive has succeeded, if the receiver loses power before the sender has heard.

In the control the receiver has disconnected by then."""
import sys

import apilib
from c_api import OK
from fabrics import PATIENCE
from test_api_endings import status_of
from test_api_joint_outcomes import BlockedReceive
from test_api_power_cuts import kill, lose_power
from test_api_queues import numbers


def send_succeeds(disconnects: bool) -> bool:
    with apilib.running(sys.argv[1]) as (fabric, library):
        sender, receiver = library.form(fabric, [0, 2], 10.0)
        send, receive = sender.send(numbers(1000), 1), BlockedReceive(receiver)
        assert receive.is_writing.wait(PATIENCE)
        kill(fabric, 0)
        assert receive.end(True) == OK
        if disconnects:
            receiver.client.close()
        lose_power(fabric, 2, [receiver])
        fabric.run("fault", "heal")
        return status_of(send) == OK


assert send_succeeds(True)
sys.exit(not send_succeeds(False))
