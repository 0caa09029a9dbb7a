"""Gives one rank's state of a model, an optimizer and the like to others, bit for bit."""

import io
import pickle
from typing import Any, Iterator, Mapping, Protocol, Sequence

import torch
import torch.distributed as dist

from .. import MismatchError


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> Any: ...


@torch.inference_mode(False)  # Or no later backward() could add to the copies.
def copy_gradients(model: torch.nn.Module) -> list[torch.Tensor | None]:
    return [None if each.grad is None else each.grad.detach().clone() for each in model.parameters()]


def set_gradients(model: torch.nn.Module, gradients: Sequence[torch.Tensor | None]) -> None:
    for parameter, gradient in zip(model.parameters(), gradients):
        parameter.grad = None if gradient is None else gradient.to(parameter.device)


def from_rank(source: int, value: Any) -> Any:
    dist.broadcast_object_list(values := [value], src=source)
    return values[0]


def send_state(state: Any, source: int, is_wanted: bool) -> Any:
    """For all ranks. Returns the source's `state` where that is wanted."""
    pickler = _Pickler(outline := io.BytesIO())
    pickler.dump(state)
    pickled, shapes = from_rank(source, (outline.getvalue(), [each.detach().to("meta") for each in pickler.tensors]))
    unpickler = _Unpickler(io.BytesIO(pickled))
    for index, shape in enumerate(shapes):
        own = pickler.tensors[index].detach().cpu() if pickler.tensors else torch.empty_like(shape, device="cpu")
        dist.broadcast(own, src=source)
        if is_wanted:
            unpickler.tensors.append(own)
    return unpickler.load() if is_wanted else None


def load_exactly(target: Stateful, state: Any) -> None:
    """An optimizer casts what it loads to its parameters' types, and would then make other updates."""
    given = dict(_tensors_in(state))
    target.load_state_dict(state)
    for path, loaded in _tensors_in(target.state_dict()):
        if path in given and loaded.dtype != given[path].dtype:
            loaded.data = given[path].to(loaded.device)
    # Anything else may mean to differ between ranks.
    if isinstance(target, (torch.nn.Module, torch.optim.Optimizer)):
        for path, loaded in _tensors_in(target.state_dict()):
            if path in given and _is_plain(loaded) and _is_plain(given[path]) and not _are_equal(loaded, given[path]):
                raise MismatchError(f"{type(target).__name__} has changed {list(path)} as it loaded the job's state: "
                                    "build it alike in every process, with the same types")


def _is_plain(value: object) -> bool:
    return (isinstance(value, torch.Tensor) and type(value) in (torch.Tensor, torch.nn.Parameter)
            and value.layout == torch.strided and not value.is_quantized and not value.is_nested)


def _are_equal(one: torch.Tensor, other: torch.Tensor) -> bool:
    bits = [each.detach().cpu().flatten().clone(memory_format=torch.contiguous_format).view(torch.uint8)
            for each in (one, other)]
    return one.dtype == other.dtype and torch.equal(*bits)


def _tensors_in(tree: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], torch.Tensor]]:
    if isinstance(tree, torch.Tensor):
        yield path, tree
    elif isinstance(tree, (Mapping, list, tuple)):
        for key, branch in tree.items() if isinstance(tree, Mapping) else enumerate(tree):
            yield from _tensors_in(branch, (*path, key))


class _Pickler(pickle.Pickler):
    """Leaves plain tensors out, since to pickle them would take several copies of all."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.tensors: list[torch.Tensor] = []
        self._indexes: dict[int, int] = {}

    def persistent_id(self, value: Any) -> int | None:
        if not _is_plain(value):
            return None
        if id(value) not in self._indexes:
            self._indexes[id(value)] = len(self.tensors)
            self.tensors.append(value)
        return self._indexes[id(value)]


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.tensors: list[torch.Tensor] = []

    def persistent_load(self, index: int) -> torch.Tensor:
        return self.tensors[index]
