"""Every call gives tensors with a lazy sign, such as `z.conj()` and `z.conj().imag`, what it gives plain ones."""
import itertools
from typing import Any, Callable

import torch
import torch.distributed as dist
from torch import Tensor

from this_rank import RANK, SIZE

dist.init_process_group("weft")
WORLD, FUNCTIONAL = dist.group.WORLD, torch.ops._c10d_functional
NAME = WORLD.group_name

# Each makes a tensor with the same values.
Form = Callable[[Tensor], Tensor]
FORMS: dict[torch.dtype, list[Form]] = {
    torch.float32: [Tensor.clone, lambda x: torch.complex(x, -x).conj().imag],
    torch.bfloat16: [Tensor.clone, lambda x: (-x)._neg_view()],
    torch.complex128: [Tensor.clone, lambda z: z.conj_physical().conj(), lambda z: (-z)._neg_view(),
                       lambda z: (-z).conj_physical().conj()._neg_view()],
}


def ring(mine: Tensor, other: Tensor, is_from_any: bool) -> None:
    sent = WORLD.send([mine], (RANK + 1) % SIZE, 0)
    (WORLD.recv_anysource([other], 0) if is_from_any else WORLD.recv([other], (RANK - 1) % SIZE, 0)).wait()
    sent.wait()


def second_reads_what_the_first_writes(first: Tensor, second: Tensor) -> None:
    for work in [WORLD.allreduce([first]), WORLD.alltoall_base(second, first, [], [])]:
        work.wait()


def functional_ring(mine: Tensor, other: Tensor) -> None:
    FUNCTIONAL.wait_tensors([FUNCTIONAL.irecv(other, (RANK - 1) % SIZE, 0, NAME), FUNCTIONAL.isend(mine, (RANK + 1) % SIZE, 0, NAME)])


def kept(results: Tensor | list[Tensor], tensor: Tensor) -> None:
    """Puts the start of what a call has returned where it is compared."""
    result = torch.cat(FUNCTIONAL.wait_tensors(results if isinstance(results, list) else [results]))[:len(tensor)]
    tensor[:len(result)] = result


# The group's own methods, since most of torch.distributed's functions refuse a conjugate themselves.
CALLS: list[Callable[[Tensor, Tensor], Any]] = [
    lambda a, b: WORLD.allreduce([a]).wait(),
    lambda a, b: WORLD.allreduce([a.view(3, -1, 4)[:, 1:, 1:].permute(2, 0, 1)]).wait(),
    lambda a, b: WORLD.allreduce_coalesced([a[5:], a[:0], b[::2]]).wait(),
    lambda a, b: WORLD.allreduce_coalesced([torch.ones(3, dtype=torch.uint8), a, b]).wait(),
    lambda a, b: dist.reduce(a, 1),
    lambda a, b: WORLD.broadcast(a, 1).wait(),
    lambda a, b: WORLD.allgather(list(b.chunk(SIZE))[::-1], a.chunk(SIZE)[0]).wait(),
    lambda a, b: WORLD._allgather_base(a, a.chunk(SIZE)[RANK]).wait(),
    lambda a, b: dist.reduce_scatter(b.chunk(SIZE)[1], list(a.chunk(SIZE))),
    lambda a, b: dist.gather(a.chunk(SIZE)[0], list(b.chunk(SIZE)) if RANK == 1 else None, 1),
    lambda a, b: WORLD.scatter(a.chunk(SIZE)[0], list(b.chunk(SIZE)) if RANK == 1 else [], 1).wait(),
    lambda a, b: WORLD.alltoall(list(b.chunk(SIZE)), list(a.chunk(SIZE))).wait(),
    lambda a, b: ring(a, b, is_from_any=False),
    lambda a, b: ring(a, b, is_from_any=True),
    second_reads_what_the_first_writes,
    lambda a, b: FUNCTIONAL.wait_tensor(FUNCTIONAL.all_reduce_(a, "sum", NAME)),
    lambda a, b: FUNCTIONAL.wait_tensor(FUNCTIONAL.all_gather_into_tensor_out(a.chunk(SIZE)[0], SIZE, NAME, out=b)),
    lambda a, b: FUNCTIONAL.wait_tensor(FUNCTIONAL.all_reduce_(a, "sum", WORLD)),
    lambda a, b: FUNCTIONAL.wait_tensors(FUNCTIONAL.all_reduce_coalesced_([a, b], "sum", NAME)),
    # PyTorch itself refuses a conjugate in these two.
    lambda a, b: a.is_complex() or FUNCTIONAL.wait_tensors([FUNCTIONAL.broadcast_(a, 1, NAME)]),
    lambda a, b: a.is_complex() or FUNCTIONAL.wait_tensor(
        FUNCTIONAL.reduce_scatter_tensor_out(a, "sum", SIZE, NAME, out=b.chunk(SIZE)[1])),
    functional_ring,
    lambda a, b: FUNCTIONAL.wait_tensors(
        FUNCTIONAL.batch_p2p_ops(["irecv", "isend"], [(RANK - 1) % SIZE, (RANK + 1) % SIZE], [0, 0], [b, a], NAME)),
    lambda a, b: kept(FUNCTIONAL.all_reduce(a, "sum", NAME), b),
    lambda a, b: kept(FUNCTIONAL.all_reduce_coalesced([a], "sum", NAME), b),
    lambda a, b: kept(FUNCTIONAL.broadcast(a, 1, NAME), b),
    lambda a, b: kept(FUNCTIONAL.all_gather_into_tensor(a, SIZE, NAME), b),
    lambda a, b: kept(FUNCTIONAL.all_gather_into_tensor_coalesced([a], SIZE, NAME), b),
    lambda a, b: kept(FUNCTIONAL.reduce_scatter_tensor(a, "sum", SIZE, NAME), b),
    lambda a, b: kept(FUNCTIONAL.reduce_scatter_tensor_coalesced([a], "sum", SIZE, NAME), b),
    lambda a, b: kept(FUNCTIONAL.all_to_all_single(a, [len(a) // SIZE] * SIZE, [len(a) // SIZE] * SIZE, NAME), b),
]


def check_calls(count: int, dtype: torch.dtype, forms: tuple[Form, ...]) -> None:
    for number, call in enumerate(CALLS):
        expected = [torch.randn(count, dtype=dtype) for _ in forms]
        tensors = [form(each) for form, each in zip(forms, expected)]
        call(*tensors)
        call(*expected)
        assert all(map(Tensor.equal, tensors, expected)), f"wrong answer: call {number}, {count} of {dtype}"


def gloo_still_reads_the_values() -> None:
    gathered = [torch.zeros(2) for _ in range(SIZE)]
    dist.all_gather(gathered, torch.full([2], 1j * RANK).conj().imag, dist.new_group(backend="gloo"))
    assert [each[0] for each in gathered] == [-rank for rank in range(SIZE)]


torch.manual_seed(RANK)
for each_type, its_forms in FORMS.items():
    for pair in itertools.pairwise([*its_forms, its_forms[0]]):
        check_calls(24, each_type, pair)
check_calls(3 << 16, torch.complex128, tuple(FORMS[torch.complex128][1:3]))  # Several slices.
gloo_still_reads_the_values()
dist.destroy_process_group()
