"""A send waits for good if its receive cannot overtake an all-to-all whose own part is copied straight across.

The control's own part is one element short of that."""
import sys

import apilib
from c_api import OK
from test_api_queues import numbers

STRAIGHT_ACROSS = (256 << 10) // 4


def ends(own_part: int) -> bool:
    sender, receiver = library.form(fabric, [0, 2])
    receiver.alltoall(numbers(2 * own_part), output := numbers(2 * own_part))
    receiver.receive(output, 0)
    return sender.send(numbers(2 * own_part), 1).wait(60 if own_part < STRAIGHT_ACROSS else 3) == OK


with apilib.running(sys.argv[1]) as (fabric, library):
    assert ends(STRAIGHT_ACROSS - 1)
    print(has_ended := ends(STRAIGHT_ACROSS))
sys.exit(not has_ended)
