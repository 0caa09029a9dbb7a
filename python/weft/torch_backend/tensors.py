"""Shows tensors to the rest of the package as NumPy arrays."""

from typing import Sequence

import numpy
import torch
from numpy.typing import DTypeLike
from torch.distributed import ReduceOp

from .. import InvalidError, Reduction, bfloat16
from .._arrays import Array, Memory, standing_for

_DTYPES: dict[torch.dtype, DTypeLike] = {
    torch.float32: numpy.float32,
    torch.float64: numpy.float64,
    torch.bfloat16: bfloat16,
    torch.float16: numpy.float16,
    torch.int8: numpy.int8,
    torch.int16: numpy.int16,
    torch.int32: numpy.int32,
    torch.int64: numpy.int64,
    torch.uint8: numpy.uint8,
    torch.bool: numpy.bool_,
}

_REDUCTIONS: list[tuple[object, Reduction]] = [
    (ReduceOp.SUM, "sum"),
    (ReduceOp.AVG, "average"),
    (ReduceOp.PRODUCT, "product"),
    (ReduceOp.MIN, "min"),
    (ReduceOp.MAX, "max"),
]


def view_of(tensor: torch.Tensor) -> Array:
    """Unlike Tensor.numpy(), this takes any type and leaves the storage resizable."""
    if hasattr(tensor, "trigger_wait"):  # The result of a functional collective.
        tensor = tensor.trigger_wait()
    if tensor.device.type != "cpu":
        raise InvalidError(
            f"the weft backend takes CPU tensors, not {tensor.device.type}; for GPUs use the nccl "
            "backend with Weft's network plugin"
        )
    if tensor.layout != torch.strided:
        raise InvalidError(f"this call takes no {tensor.layout} tensor; call to_dense() first")
    if tensor.is_conj() or tensor.is_neg():
        raise InvalidError("call resolve_conj() and resolve_neg() on the tensor first")

    size = tensor.element_size()
    # A record of one field keeps the name of a type that NumPy lacks, so that ranks compare it.
    dtype = _DTYPES.get(tensor.dtype, [(str(tensor.dtype), f"V{size}")])
    shape = tuple(tensor.shape)
    if tensor.numel() == 0:
        return numpy.empty(shape, dtype)

    if tensor.data_ptr() == 0 and type(tensor) not in (torch.Tensor, torch.nn.Parameter):
        raise InvalidError(f"a {type(tensor).__name__} has no memory itself; pass a plain tensor")

    last = tensor.storage_offset() + sum((n - 1) * step for n, step in zip(shape, tensor.stride()))
    storage = tensor.untyped_storage()
    if storage.nbytes() < (last + 1) * size:
        raise InvalidError("the tensor's storage has been freed or shrunk")
    strides = tuple(step * size for step in tensor.stride())
    return numpy.asarray(Memory(storage, tensor.data_ptr(), shape, size, strides)).view(dtype)


def operand_of(tensor: torch.Tensor, op: Reduction) -> Array:
    """A view for reducing. Complex numbers are added part by part."""
    is_complex = tensor.is_complex() and not tensor.is_conj() and op in ("sum", "average")
    return view_of(torch.view_as_real(tensor) if is_complex else tensor)


def only(tensors: Sequence):
    if len(tensors) != 1:
        raise InvalidError(f"expected one tensor for each process, not {len(tensors)}")
    return tensors[0]


def views_of_parts(tensors: Sequence[torch.Tensor], ranks: int, like: torch.Tensor) -> list[Array]:
    if len(tensors) != ranks:
        raise InvalidError(f"expected a tensor for each of {ranks} ranks, not {len(tensors)}")
    for tensor in tensors:
        if tensor.dtype != like.dtype:
            raise InvalidError(f"the tensors mix {tensor.dtype} and {like.dtype}")
    return [view_of(tensor) for tensor in tensors]


def check_sizes(parts: Sequence[Array], size: int) -> None:
    if any(part.size != size for part in parts):
        sizes = [part.size for part in parts]
        raise InvalidError(f"every tensor must have {size} elements, but they have {sizes}")


def reduction_of(options) -> Reduction:
    op = ReduceOp.SUM if options is None else getattr(options, "reduceOp", options)
    for known, name in _REDUCTIONS:
        if op == known:
            return name
    raise InvalidError("the weft backend reduces only with SUM, AVG, PRODUCT, MIN and MAX")


def reducible(array: Array, dtype: torch.dtype) -> Array:
    """The operand of a tensor of this type, in a form that Weft reduces and that keeps its name.

    Narrow integers are widened. Narrowing the result again gives the same answer.
    """
    if array.dtype in (numpy.bool_, numpy.int8, numpy.int16):
        return array.astype(standing_for(str(dtype), numpy.int32))
    return array.view(standing_for(str(dtype), array.dtype)) if dtype.is_complex else array


def fill(array: Array, values: Array) -> None:
    if values is not array:
        numpy.copyto(array, values.reshape(array.shape), casting="unsafe")
