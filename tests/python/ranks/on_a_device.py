"""Collectives of tensors on a device. The argument is "cuda", or the library of the stand-in."""
import contextlib
import ctypes
import sys
import time
import types
from typing import Any, Callable, Iterator

import pytest
import torch
import torch.distributed as dist
from torch import Tensor

import weft

LARGE = 3 << 18  # Floats, which make several slices.


def start() -> torch.device:
    if sys.argv[1] == "cuda":
        dist.init_process_group("weft")
        return torch.device("cuda", 0)
    torch.utils.rename_privateuse1_backend("standin")
    torch.ops.load_library(sys.argv[1])
    module = types.ModuleType("standin")
    vars(module).update(is_available=lambda: True, is_initialized=lambda: True, current_device=lambda: 0)
    torch._register_device_module("standin", module)
    dist.init_process_group("weft")
    device, group = torch.device("standin", 0), dist.group.WORLD
    group._register_backend(device, group.BackendType.CUSTOM, group._get_backend(torch.device("cpu")))
    return device


DEVICE = start()
ME, SIZE = dist.get_rank(), dist.get_world_size()


def numbers(count: int, rank: int = ME) -> Tensor:
    return torch.randint(100, (count,), generator=torch.Generator().manual_seed(rank)).float()


def total(count: int) -> Tensor:
    return torch.stack([numbers(count, rank) for rank in range(SIZE)]).sum(0)


def copy_late(target: Tensor, source: Tensor) -> Tensor:
    """By the current stream, long after this has returned."""
    if DEVICE.type == "cuda":
        torch.cuda._sleep(100_000_000)
    return target.copy_(source)


def produce(values: Tensor) -> Tensor:
    return copy_late(torch.zeros_like(values).to(DEVICE), values.to(DEVICE))


def every_call_gives_what_it_gives_on_the_cpu() -> None:
    def ring(mine: Tensor, other: Tensor) -> None:
        for work in [dist.isend(mine, (ME + 1) % SIZE), dist.irecv(other, (ME - 1) % SIZE)]:
            work.wait()

    calls: list[Callable[[Tensor, Tensor], Any]] = [
        lambda a, b: dist.all_reduce(a),
        lambda a, b: dist.all_reduce(a.view(3, -1, 4)[:, 1:, 1:].permute(2, 0, 1)),
        lambda a, b: dist.all_reduce(a[:0]),
        lambda a, b: dist.group.WORLD.allreduce_coalesced([a[5:], a[:0], b[::2]]).wait(),
        lambda a, b: dist.group.WORLD.allreduce_coalesced([a, b.view(torch.uint8)[3:]]).wait(),
        lambda a, b: dist.reduce(a, 1),
        lambda a, b: dist.broadcast(a, 1),
        lambda a, b: dist.all_gather(list(b.chunk(SIZE))[::-1], a.chunk(SIZE)[0]),
        lambda a, b: dist.reduce_scatter(b.chunk(SIZE)[1], list(a.chunk(SIZE))),
        lambda a, b: dist.all_to_all_single(b, a),
        ring,
    ]
    for count in 24, LARGE:
        for number, call in enumerate(calls):
            expected = numbers(count), -numbers(count)
            tensors = [produce(each) for each in expected]
            call(*tensors)
            call(*expected)
            for got, right in zip(tensors, expected):
                assert got.cpu().numpy().tobytes() == right.numpy().tobytes(), f"wrong answer: {number}, {count}"


def a_call_follows_its_own_stream_and_its_result_is_there_for_any() -> None:
    with torch.Stream(DEVICE):
        tensor = produce(numbers(LARGE))
        works = [dist.all_reduce(tensor, async_op=True) for _ in range(2)]
    with torch.Stream(DEVICE):
        works[1].wait()
        assert tensor.cpu().equal(SIZE * total(LARGE)), "wrong answer"


def an_output_is_written_only_after_the_stream_has_read_it() -> None:
    tensor, kept = numbers(LARGE).to(DEVICE), torch.zeros(LARGE).to(DEVICE)
    copy_late(kept, tensor)
    dist.broadcast(tensor, 0)
    assert kept.cpu().equal(numbers(LARGE)) and tensor.cpu().equal(numbers(LARGE, 0)), "wrong answer"


def a_future_orders_its_waiter_after_its_callbacks() -> None:
    kept = torch.zeros(LARGE).to(DEVICE)
    future = dist.all_reduce(produce(numbers(LARGE)), async_op=True).get_future()
    future.then(lambda ended: copy_late(kept, ended.value()[0])).wait()
    assert kept.cpu().equal(total(LARGE)), "wrong answer"


def a_call_waits_for_no_other_stream() -> None:
    tensor, source = numbers(LARGE).to(DEVICE), torch.ones(1).to(DEVICE)
    signs = torch.empty(1, pin_memory=True).zero_()
    for stream in [torch.Stream(DEVICE, priority=-1) for _ in range(32)]:  # All that PyTorch has.
        with stream:
            if DEVICE.type == "cuda":
                torch.cuda._sleep(4_000_000_000)
            signs.copy_(source, non_blocking=True)
    dist.all_reduce(tensor)
    assert signs.item() == 0, "it has waited for another stream"
    if DEVICE.type == "cuda":
        torch.cuda.synchronize()
    assert tensor.cpu().equal(total(LARGE)), "wrong answer"


@contextlib.contextmanager
def stalled_stream() -> Iterator[None]:
    with torch.Stream(DEVICE):
        if DEVICE.type == "cuda":
            torch.cuda._sleep(10_000_000_000)
            yield
        else:
            ctypes.CDLL(sys.argv[1]).stand_in_stall(1)
            yield
            ctypes.CDLL(sys.argv[1]).stand_in_stall(0)


def a_late_input_holds_up_no_other_call_and_no_abort() -> None:
    early, late, elsewhere, never = (numbers(LARGE).to(DEVICE) for _ in range(4))
    other, doomed, usual_stream = dist.new_group(), dist.new_group(), torch.Stream(DEVICE)
    for group in other, doomed:
        group._register_backend(DEVICE, group.BackendType.CUSTOM, group._get_backend(torch.device("cpu")))
    first = dist.all_reduce(early, async_op=True)
    with stalled_stream():
        second = dist.all_reduce(late, async_op=True)
        aborted = dist.all_reduce(never, group=doomed, async_op=True)
        first.wait()
        with usual_stream:
            dist.all_reduce(elsewhere, group=other)
        doomed.abort()
        with pytest.raises(weft.AbortedError):
            aborted.wait()
        assert not second.is_completed()
    second.wait()
    assert all(each.cpu().equal(total(LARGE)) for each in (early, late, elsewhere)), "wrong answer"


@contextlib.contextmanager
def capturing() -> Iterator[None]:
    if DEVICE.type == "cuda":
        with torch.cuda.graph(torch.cuda.CUDAGraph()):
            yield
    else:
        ctypes.CDLL(sys.argv[1]).stand_in_capture(1)
        yield
        ctypes.CDLL(sys.argv[1]).stand_in_capture(0)


def a_call_is_refused_in_a_capture_and_goes_on_beside_one() -> None:
    tensor, other = produce(numbers(LARGE)), produce(numbers(LARGE))
    time.sleep(0.5 * ME)  # So that rank 0 is capturing when its result comes.
    work = dist.all_reduce(tensor, async_op=True)
    with capturing():
        with pytest.raises(weft.InvalidError, match="CUDA graph"):
            dist.all_reduce(other)
        work.wait()
    dist.all_reduce(other)
    assert tensor.cpu().equal(total(LARGE)) and other.cpu().equal(total(LARGE)), "wrong answer"


def memory_is_offered_only_on_the_cpu() -> None:
    backend = dist.group.WORLD._get_backend(DEVICE)
    assert backend.supports_tensor_alloc(torch.device("cpu")) and not backend.supports_tensor_alloc(DEVICE)


def ddp_averages_gradients() -> None:
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(LARGE, 1, bias=False).to(DEVICE))
    for _ in range(3):
        model.zero_grad()
        model(produce(numbers(LARGE))).sum().backward()
        torch.testing.assert_close(model.module.weight.grad[0].cpu(), total(LARGE) / SIZE)


def a_failure_leaves_the_input_intact() -> None:
    tensor = produce(numbers(LARGE))
    with pytest.raises(weft.MismatchError):
        dist.all_reduce(tensor[ME:])
    assert tensor.cpu().equal(numbers(LARGE)), "wrong answer"


every_call_gives_what_it_gives_on_the_cpu()
a_call_follows_its_own_stream_and_its_result_is_there_for_any()
an_output_is_written_only_after_the_stream_has_read_it()
a_future_orders_its_waiter_after_its_callbacks()
a_call_waits_for_no_other_stream()
a_late_input_holds_up_no_other_call_and_no_abort()
a_call_is_refused_in_a_capture_and_goes_on_beside_one()
memory_is_offered_only_on_the_cpu()
if DEVICE.type == "cuda":  # The stand-in cannot compute.
    ddp_averages_gradients()
dist.all_reduce(torch.ones(1), group=dist.new_group())  # The failure must cut no rank's earlier call short.
a_failure_leaves_the_input_intact()
print("all well")
