"""One rank of a job whose calls must give what they would give one at a time, and touch nothing else."""
import gc
import time

import pytest
import torch
import torch.distributed as dist
from this_rank import CASE, LONG, RANK, SIZE, group_with, hear, ones, tell
from torch.nn.parallel import DistributedDataParallel

import weft
import weft.torch_backend

dist.init_process_group("weft")


def sparse_sums_of_every_type() -> None:
    for mode in torch.no_grad, torch.inference_mode:
        for dtype in torch.bfloat16, torch.float32, torch.int64, torch.complex64, torch.complex128:
            with mode():
                inputs = torch.tensor([[[1, 2], [0, 0], [rank, 0]] for rank in range(SIZE)]).to(dtype)
                inputs *= 1j if dtype.is_complex else 1
                for sparse_dimensions in 1, 2:
                    own = inputs[RANK].to_sparse(sparse_dimensions)
                    dist.all_reduce(own)
                    assert own.to_dense().equal(inputs.sum(0)), f"{dtype} under {mode}"


def sparse_sums_among_other_calls() -> None:
    length = 50_000
    for attempt in range(10):
        values = torch.zeros(length)
        own = torch.sparse_coo_tensor(torch.arange(length)[None], values)
        dist.isend(torch.ones(length), 1 - RANK)
        dist.irecv(values, 1 - RANK)
        hear(f"started {attempt}") if RANK else None
        dist.all_reduce(own, async_op=True)
        dist.scatter(values, None if RANK else list(torch.full([SIZE, length], 7.0)), 0, async_op=True)
        tell(f"started {attempt}")
        dist.barrier()
        assert own.to_dense().eq(SIZE).all() and values.eq(7).all()


def factor_that_an_unfinished_call_writes() -> None:
    factor, values = torch.tensor([0.0 if RANK else 0.5]), 10 * ones()
    if RANK == 0:
        hear("started")
        time.sleep(0.2)
    dist.broadcast(factor, 0, async_op=True)
    tell("started")
    dist.all_reduce(values, dist._make_nccl_premul_sum(factor))
    assert values.eq(5 * SIZE).all()


def coalesced_sum_aborted_at_its_end() -> None:
    for _ in range(8):
        group, tensors = group_with(LONG), [torch.ones(1_000_000), torch.ones(1_000_000).double()]
        dist.barrier()
        work = group.allreduce_coalesced(tensors)
        if RANK == 1:
            while all(each[::50_000].eq(1).all() for each in tensors):
                work.is_completed()
            group.abort()
        try:
            work.wait()
            expected = SIZE
        except weft.AbortedError:
            expected = 1
        assert all(each.eq(expected).all() for each in tensors)
        dist.barrier()
        dist.destroy_process_group(group)


def sparse_sum_of_unequal_parts() -> None:
    dist.all_reduce(total := (torch.arange(SIZE) >= RANK).long().to_sparse())
    assert total.to_dense().equal(torch.arange(SIZE) + 1)


def one_rank_differs() -> None:
    """The others' own parts could end. A group's first call ends on all ranks together anyway."""
    def broadcast(group: dist.ProcessGroup, count: int) -> None:
        dist.broadcast(torch.ones(count), 0, group)

    def gather(group: dist.ProcessGroup, count: int) -> None:
        dist.gather(torch.ones(count), None if RANK else list(torch.ones(SIZE, 1)), 0, group)

    def scatter(group: dist.ProcessGroup, count: int) -> None:
        dist.scatter(torch.ones(count), None if RANK else list(torch.ones(SIZE, 1)), 0, group)

    def all_to_all(group: dist.ProcessGroup, count: int) -> None:
        dist.all_to_all([torch.ones(count), *torch.ones(SIZE - 1, 1)], list(torch.ones(SIZE, 1)), group)

    def all_to_all_in_place(group: dist.ProcessGroup, count: int) -> None:
        shared = list(torch.ones(SIZE - 1, 1))
        dist.all_to_all([torch.ones(count), *shared], [torch.ones(1), *shared], group)

    for call in broadcast, gather, scatter, all_to_all, all_to_all_in_place:
        for odd_one in range(1, SIZE):
            call(group := group_with(LONG), 1)
            dist.barrier()
            time.sleep(0.1 * (RANK == odd_one))
            with pytest.raises(weft.MismatchError, match=call.__name__.removesuffix("_in_place")):
                call(group, 1 + (RANK == odd_one))
            dist.barrier()
            dist.destroy_process_group(group)


def in_place_on_some_ranks() -> None:
    inputs = [torch.tensor([10 * RANK + peer]) for peer in range(SIZE)]
    outputs = inputs if RANK == 1 else [torch.tensor([-1]) for _ in range(SIZE)]
    dist.all_to_all(outputs, inputs)
    assert [part.item() for part in outputs] == [10 * peer + RANK for peer in range(SIZE)]

    splits = [0, 0, 0] if RANK == 2 else [2, 2, 0]
    dist.all_to_all_single(tensor := torch.full([sum(splits)], RANK), tensor, splits, splits)
    assert tensor.tolist() == [0, 0, 1, 1][:sum(splits)]


def calls_that_outlast_the_profiler() -> None:
    for _ in range(10):
        if RANK == 0:
            with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]):
                works = [dist.irecv(ones(), 1) for _ in range(8)]
            gc.collect(1)
        others = [bytearray(b"U" * size) for size in (1000, 30_000, 60_000, 100_000, 200_000, 400_000) * 30]
        dist.barrier()
        for work in works if RANK == 0 else [dist.isend(ones(), 0) for _ in range(8)]:
            work.wait()
        assert all(each.count(b"U") == len(each) for each in others)


def tensor_that_is_given_other_memory() -> None:
    tensor = torch.ones(1 << 14)
    hear("replaced") if RANK else None
    work = dist.all_reduce(tensor, async_op=True)
    tensor.data = torch.zeros(1)
    others = [torch.zeros(1 << 14) for _ in range(20)]
    tell("replaced")
    assert work.wait() and not any(each.any() for each in others)


def failure_that_nobody_has_waited_for() -> None:
    for has_failed in lambda work: not work.is_success(), lambda work: work.exception() is not None:
        work = dist.all_reduce(torch.ones(RANK + 1), group=dist.new_group(), async_op=True)
        while not has_failed(work):
            time.sleep(0.01)
        with pytest.raises(weft.MismatchError):
            raise work.exception()


def complex_parameters_in_shared_buckets() -> None:
    model = DistributedDataParallel(torch.nn.Linear(8, 3, bias=False, dtype=torch.complex64))
    model(torch.full([1, 8], RANK + 1j)).real.sum().backward()
    assert model.module.weight.grad.eq(0.5 - 1j).all()
    assert weft.torch_backend.empty([3, 2], torch.complex64).dtype == torch.complex64


globals()[CASE]()
