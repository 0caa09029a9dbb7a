"""Empty operations that tell the ranks what the others have called.

Weft compares the ranks' operations, but has none of its own for some of PyTorch's collectives and
types. Those begin with a roll call, which moves nothing, and says by its type what is meant. A rank
that has called anything else meets it with another operation, and all get a MismatchError.
"""

import zlib
from typing import Sequence

import numpy
import torch

from .. import Group, bfloat16
from .calls import Call, Channel

_MARKS_OF_COLLECTIVES = {
    "gather": numpy.float64,
    "scatter": numpy.float32,
    "all_to_all": numpy.float16,
    "reduce": numpy.int64,
    "sparse_all_reduce": numpy.int32,
}

_TYPES_OF_WEFT = {
    torch.float32,
    torch.float64,
    torch.bfloat16,
    torch.float16,
    torch.int32,
    torch.int64,
    torch.uint8,
}

# These are reduced as int32, and moved as bytes.
_MARKS_OF_TYPES = {
    torch.bool: numpy.uint8,
    torch.int8: numpy.float16,
    torch.int16: bfloat16,
}

# Marks are too few for the other types. They share one, and then a call whose size stands for each.
_MARK_OF_RARE_TYPES = numpy.float64
_SIZES_FOR_RARE_TYPES = 1021


def roll_call(channel: Channel | Group, collective: str, root: int = 0) -> Call:
    return channel.broadcast(numpy.empty(0, _MARKS_OF_COLLECTIVES[collective]), root)


def roll_calls_for_types(channel: Channel, tensors: Sequence[torch.Tensor]) -> list[Call]:
    types = dict.fromkeys(tensor.dtype for tensor in tensors if tensor.dtype not in _TYPES_OF_WEFT)
    calls = []
    for dtype in types:
        mark = _MARKS_OF_TYPES.get(dtype, _MARK_OF_RARE_TYPES)
        calls.append(channel.allgather(numpy.empty(0, mark)))
        if dtype not in _MARKS_OF_TYPES:
            size = zlib.crc32(str(dtype).encode()) % _SIZES_FOR_RARE_TYPES
            calls.append(channel.broadcast(numpy.zeros(size, numpy.uint8), 0))
    return calls
