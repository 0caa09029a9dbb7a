"""Describes calls for weft_start."""

import ctypes
import enum
import operator
from ctypes import POINTER, c_char_p, c_double, c_int, c_size_t, c_void_p
from typing import Sequence

from ._arrays import Array, address_of, elements_of, views_of
from ._errors import InvalidError

Counts = Sequence[int]


class Kind(enum.IntEnum):
    ALLREDUCE = 0
    REDUCE_SCATTER = 1
    ALLGATHER = 2
    BROADCAST = 3
    ALLTOALL = 4
    BARRIER = 5
    SEND = 6
    RECEIVE = 7
    GATHER = 8
    SCATTER = 9
    REDUCE = 10


class Axis(ctypes.Structure):
    _fields_ = [("count", c_size_t), ("stride", ctypes.c_ssize_t)]


class Buffer(ctypes.Structure):
    _fields_ = [("data", c_void_p), ("count", c_size_t), ("axes", POINTER(Axis)), ("num_axes", c_size_t)]


class Call(ctypes.Structure):
    _fields_ = [
        ("kind", c_int),
        ("type", c_int),
        ("inputs", POINTER(Buffer)),
        ("num_inputs", c_size_t),
        ("outputs", POINTER(Buffer)),
        ("num_outputs", c_size_t),
        ("input_counts", POINTER(c_size_t)),
        ("output_counts", POINTER(c_size_t)),
        ("reduction", c_int),
        ("algorithm", c_int),
        ("factor", c_double),
        ("rank", c_int),
        ("tag", c_int),
        ("label", c_char_p),
        ("timeout_seconds", c_double),
    ]

    def set_inputs(self, arrays: Sequence[Array], counts: Counts | None = None) -> None:
        buffers = _buffers_of(arrays, counts)
        self.inputs, self.num_inputs = buffers, len(buffers)
        if counts is not None:
            self.input_counts = _raw_counts(arrays[0], counts)

    def set_outputs(self, arrays: Sequence[Array], counts: Counts | None = None) -> None:
        buffers = _buffers_of(arrays, counts)
        self.outputs, self.num_outputs = buffers, len(buffers)
        if counts is not None:
            self.output_counts = _raw_counts(arrays[0], counts)


def checked_counts(counts: Counts, ranks: int) -> list[int]:
    checked = [operator.index(count) for count in counts]
    if len(checked) != ranks or not all(0 <= count < 1 << 48 for count in checked):
        raise InvalidError(f"expected a count of elements for each of {ranks} ranks, not {checked}")
    return checked


def _units_of(array: Array) -> int:
    """In one element. A type that Weft lacks is counted in bytes."""
    return elements_of(array)[0] // array.size if array.size else 1


def _buffer_of(array: Array) -> Buffer:
    if array.flags.c_contiguous:
        return Buffer(address_of(array), elements_of(array)[0])
    axes = (Axis * array.ndim)(*map(Axis, array.shape, array.strides))
    return Buffer(address_of(array), _units_of(array), axes, array.ndim)


def _buffers_of(arrays: Sequence[Array], counts: Counts | None) -> ctypes.Array:
    views = [view for array in arrays for view in views_of(array, counts)]
    return (Buffer * len(views))(*map(_buffer_of, views))


def _raw_counts(like: Array, counts: Counts) -> ctypes.Array:
    units = _units_of(like)
    return (c_size_t * len(counts))(*(count * units for count in counts))
