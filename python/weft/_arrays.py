"""Turns NumPy arrays into what the C API takes."""

import functools
from typing import Any, Iterator, NamedTuple, Sequence

import numpy
from numpy.typing import DTypeLike, NDArray

from ._errors import InvalidError

Array = NDArray[Any]

#: NumPy has no bfloat16: view the bits as this. That of the ml_dtypes package works too.
bfloat16 = numpy.dtype([("bfloat16", numpy.uint16)])

_STANDS_FOR = "weft stands for"

_BFLOAT16 = 2
_BYTES = 6
_TYPES = {
    numpy.dtype(numpy.float32): 0,
    numpy.dtype(numpy.float64): 1,
    bfloat16: _BFLOAT16,
    numpy.dtype(numpy.float16): 3,
    numpy.dtype(numpy.int32): 4,
    numpy.dtype(numpy.int64): 5,
    numpy.dtype(numpy.uint8): _BYTES,
    numpy.dtype(numpy.int8): 7,
    numpy.dtype(numpy.int16): 8,
    numpy.dtype(numpy.uint16): 9,
    numpy.dtype(numpy.uint32): 10,
    numpy.dtype(numpy.uint64): 11,
    numpy.dtype(numpy.bool_): 12,
}


class NamedType(NamedTuple):
    """A type that Weft lacks. It is handled as `base`, and ranks compare its name."""

    base: int
    name: str


def standing_for(name: str, dtype: DTypeLike) -> numpy.dtype:
    """One of Weft's types, for an array that holds values of another in order to reduce them."""
    return numpy.dtype(numpy.dtype(dtype), metadata={_STANDS_FOR: name})


@functools.lru_cache(maxsize=256)
def _name_of(dtype: numpy.dtype) -> str:
    """Equal for equal types, which str() is not for records."""
    if dtype.subdtype is not None:
        return f"{_name_of(dtype.base)}{list(dtype.shape)}"
    if dtype.names is None or dtype.fields is None:
        return str(dtype)
    fields = [(name, *dtype.fields[name][:2]) for name in dtype.names]
    listed = ", ".join(f"{name!r}: {_name_of(kind)} at {offset}" for name, kind, offset in fields)
    return f"{{{listed}}} of {dtype.itemsize}"


class Memory:
    """Memory that is not NumPy's own. An array made from this keeps `owner` alive."""

    def __init__(
        self,
        owner: object,
        address: int,
        shape: tuple[int, ...],
        element_bytes: int,
        strides: tuple[int, ...] | None = None,
    ) -> None:
        self.owner = owner
        self.__array_interface__ = {
            "version": 3,
            "data": (address, False),
            "shape": shape,
            "strides": strides,
            "typestr": f"|V{element_bytes}",
        }


def _checked(array: Array) -> Array:
    if not isinstance(array, numpy.ndarray):
        raise TypeError(f"expected a NumPy array, not {type(array).__name__}")
    if array.dtype.hasobject:
        raise InvalidError("an array of Python objects cannot be sent; pickle it to bytes first")
    return array


def _has_holes(dtype: numpy.dtype) -> bool:
    """A view of some fields of a record array has holes, and the other fields lie in them."""
    if dtype.subdtype is not None:
        return _has_holes(dtype.base)
    # Fields that are laid over a number only name parts of it.
    if dtype.fields is None or dtype.kind != "V":
        return False
    end = 0
    for kind, offset, *_ in sorted(dtype.fields.values(), key=lambda field: field[1]):
        if offset > end or _has_holes(kind):
            return True
        end = max(end, offset + kind.itemsize)
    return end < dtype.itemsize


def _fields_of(array: Array) -> Iterator[Array]:
    """Views that have no holes, and together all of the array's other bytes."""
    if not _has_holes(array.dtype):
        yield array
        return
    for name in array.dtype.names or ():
        yield from _fields_of(array[name])


def _blocks_of(array: Array, start: int, stop: int) -> Iterator[Array]:
    """Views that make up array.flat[start:stop]."""
    if stop - start == array.size:
        yield array
        return
    while start < stop:
        width = array.size // len(array)
        row, column = divmod(start, width)
        if column == 0 and (rows := (stop - start) // width):
            yield array[row : row + rows]
            start += rows * width
        else:
            count = min(width - column, stop - start)
            yield from _blocks_of(array[row], column, column + count)
            start += count


def views_of(array: Array, counts: Sequence[int] | None) -> list[Array]:
    """What the library is given, end to end. Records with holes go field by field within each part."""
    if not _has_holes(array.dtype):
        return [array]
    if counts is None or sum(counts) != array.size:  # The library refuses the latter.
        counts = [array.size]
    views: list[Array] = []
    start = 0
    for count in counts:
        for field in zip(*map(_fields_of, _blocks_of(numpy.asarray(array), start, start + count))):
            views += (block.view(f"V{block.itemsize}") for block in field if block.nbytes)
        start += count
    return views


def address_of(array: Array) -> int:
    return array.__array_interface__["data"][0]


def as_input(array: Array) -> Array:
    return numpy.asarray(_checked(array))


def as_output(array: Array) -> Array:
    if not _checked(array).flags.writeable:
        raise InvalidError("the output is read-only; pass a writable array as `out`")
    return array


def elements_of(
    array: Array, *, parts: int = 1, reduced: bool = False
) -> tuple[int, int | NamedType]:
    """The count in one of `parts`, and the type. What is only moved may be of any type."""
    if array.size % parts != 0:
        raise InvalidError(f"{array.size} elements cannot be split evenly among {parts} ranks")
    code = _TYPES.get(array.dtype)
    if code is None and array.dtype.name == "bfloat16":
        code = _BFLOAT16
    if code is not None:
        name = array.dtype.metadata.get(_STANDS_FOR) if array.dtype.metadata else None
        return array.size // parts, code if name is None else NamedType(code, name)
    if reduced:
        raise InvalidError(
            f"{array.dtype} cannot be reduced; convert it to floats, integers or bools of at most "
            "64 bits, in this machine's byte order"
        )
    in_fields = sum(field.nbytes for field in _fields_of(array))
    return in_fields // parts, NamedType(_BYTES, _name_of(array.dtype))
