"""Empty operations that tell the ranks what the others have called.

Weft compares the ranks' operations, but has none of its own for some of PyTorch's collectives. Those
begin with a roll call, which moves nothing, and says by its type what is meant. A rank that has
called anything else meets it with another operation, and all get a MismatchError.
"""

import numpy

from .calls import Call, Channel

_MARKS_OF_COLLECTIVES = {
    "gather": numpy.float64,
    "scatter": numpy.float32,
    "all_to_all": numpy.float16,
    "reduce": numpy.int64,
    "sparse_all_reduce": numpy.int32,
}


def roll_call(channel: Channel, collective: str, root: int = 0) -> Call:
    return channel.broadcast(numpy.empty(0, _MARKS_OF_COLLECTIVES[collective]), root)


def roll_call_before_steps(channel: Channel, collective: str, root: int = 0) -> Call:
    """Ends only when the collectives before it have, on every rank.

    Their progress counts for the roll call, but not for the steps, which are in another group.
    """
    call = roll_call(channel, collective, root)
    call.follows_earlier_calls = True
    return call
