"""A send waits for good if its receive cannot overtake calls that need the sender to go on.

One passes its result to the next through an accessor, or the daemon writes to the same buffer of weft_alloc's.
The controls have plain memory, and no such output."""
import sys

import numpy as np

import apilib
from c_api import OK
from test_api_overlaps import Inverter
from test_api_overtaking import start_with
from test_api_queues import numbers
from weft._calls import Kind


def ends_behind_sums(has_accessors: bool) -> bool:
    sender, receiver = library.form(fabric, [0, 2])
    array = numbers(1000)
    for _ in range(2):
        start_with(receiver, Kind.ALLREDUCE, array, 0, Inverter(array)) if has_accessors else receiver.allreduce(array, array)
    receiver.receive(array, 0)
    return sender.send(numbers(1000), 1).wait(3 if has_accessors else 60) == OK


def ends_in_a_swap(has_output_beside: bool) -> bool:
    ranks, sends = library.form(fabric, [0, 2]), []
    idle_id = ranks[0].client.draw_id()
    for rank in ranks:
        array, beside = np.split(rank.client.share(numbers(2000)), 2)
        if has_output_beside:
            rank.client.join(idle_id, rank.rank, [0, 2]).receive(beside, 1 - rank.rank)
        sends.append(rank.send(array, 1 - rank.rank))
        start_with(rank, Kind.RECEIVE, array, 1 - rank.rank, Inverter(array))
    return sends[0].wait(3 if has_output_beside else 60) == OK


with apilib.running(sys.argv[1]) as (fabric, library):
    assert ends_behind_sums(False) and ends_in_a_swap(False)
    print(outcomes := [ends_behind_sums(True), ends_in_a_swap(True)])
sys.exit(not all(outcomes))
