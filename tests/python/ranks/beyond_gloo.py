"""One rank of four, in a job that relies on what NCCL does and Gloo does not."""
import re
import sys
from datetime import timedelta
from functools import partial
from typing import Callable

import pytest
import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed.fsdp import fully_shard

import weft
import weft.torch_backend

dist.init_process_group(sys.argv[1], timeout=timedelta(seconds=100))
RANK, SIZE = dist.get_rank(), dist.get_world_size()
NEXT, PREVIOUS = (RANK + 1) % SIZE, (RANK - 1) % SIZE
IS_CHECKED = dist.get_debug_level() == dist.DebugLevel.DETAIL


def transposed(shape: list[int]) -> Tensor:
    return torch.zeros(shape[::-1]).t()


def chained(zeros: Callable[[list[int]], Tensor], sender: int | None) -> None:
    """Each call reads what the one before it writes, and nothing is waited for until the end."""
    pattern = torch.arange(SIZE * 60_000.0).view(-1, 300) % 251
    whole, gathered, passed = (zeros(list(pattern.shape)) for _ in range(3))
    part = zeros([200, 300])
    whole.copy_(pattern)
    works = [dist.reduce_scatter_tensor(part, whole, async_op=True),
             dist.all_gather_into_tensor(gathered, part, async_op=True),
             dist.isend(gathered, NEXT, tag=3),
             dist.irecv(passed, sender, tag=3),
             dist.all_reduce(passed, async_op=True)]
    for work in works[::-1]:
        work.wait()
    assert passed.equal(SIZE * SIZE * pattern)


def chained_sparse_sums() -> None:
    tensor = torch.eye(SIZE)[RANK].to_sparse()
    for work in [dist.all_reduce(tensor, async_op=True) for _ in range(3)]:
        work.wait()
    assert tensor.to_dense().eq(SIZE * SIZE).all()


def uneven_parts() -> None:
    parts = [torch.zeros(2 * rank, dtype=torch.complex64) for rank in range(SIZE)]
    dist.all_gather(parts, torch.full([2 * RANK], RANK + 1j))
    assert all(part.eq(rank + 1j).all() for rank, part in enumerate(parts))
    dist.reduce_scatter(own := torch.zeros_like(parts[RANK]), parts)
    assert own.eq(SIZE * (RANK + 1j)).all()


def coalesced_types() -> None:
    world = dist.group.WORLD
    inputs = [torch.arange(2 * SIZE).to(dtype) for dtype in (torch.int8, torch.float64, torch.int8)]
    parts, wholes = [each.new_zeros(2) for each in inputs], [torch.zeros_like(each) for each in inputs]
    works = [world.reduce_scatter_tensor_coalesced(parts, inputs),
             world.allgather_into_tensor_coalesced(wholes, parts), world.allreduce_coalesced(wholes)]
    works[-1].wait()
    assert all(whole.equal(SIZE * SIZE * input) for whole, input in zip(wholes, inputs))


def different_shapes() -> None:
    """As under Gloo and NCCL, only the counts must agree unless PyTorch's checks are on."""
    for call, times in [(dist.all_reduce, SIZE), (partial(dist.reduce, dst=0), 1 if RANK else SIZE),
                        (partial(dist.broadcast, src=0), 1)]:
        flat = torch.arange(6.0)
        tensor = flat.view([[3, 2], [2, 3], [6], [2, 3]][RANK])
        if IS_CHECKED:
            with pytest.raises(RuntimeError, match="mismatch.*" + re.escape(str(list(tensor.shape)))):
                call(tensor, group=dist.new_group())
        else:
            call(tensor)
            assert flat.equal(times * torch.arange(6.0))


def divide_factor() -> None:
    model = fully_shard(torch.nn.Linear(8, 8, bias=False), mesh=dist.init_device_mesh("cpu", [SIZE]))
    model.set_gradient_divide_factor(16.0)
    model(torch.ones(1, 8)).sum().backward()
    assert model.weight.grad.full_tensor().eq(SIZE / 16).all()


def split() -> None:
    """Rank 1 is in no part, and a part's ranks are in the order given."""
    for _ in range(2):
        part = dist.split_group(split_ranks=[[3, 0], [2]])
        if RANK != 1:
            ranks = torch.zeros(dist.get_world_size(part), dtype=torch.int64)
            dist.all_gather_into_tensor(ranks, torch.tensor([RANK]), part)
            assert ranks.tolist() == ([2] if RANK == 2 else [3, 0])


for zeros in torch.zeros, transposed, lambda shape: weft.torch_backend.empty(shape).zero_():
    for sender in PREVIOUS, None:
        chained(zeros, sender)
chained_sparse_sums()
uneven_parts()
coalesced_types()
different_shapes()
divide_factor()
split()

shared = weft.torch_backend.empty(1000, torch.int32)
dist.all_reduce(shared.fill_(1))
dist.destroy_process_group()
assert shared.eq(SIZE).all()
print("all well")
