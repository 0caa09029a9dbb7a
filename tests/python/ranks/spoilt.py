"""One rank of a job whose calls fail, and which then uses their outputs in other groups."""
import contextlib
import time
from typing import Callable

import numpy
import pytest
import torch
import torch.distributed as dist
from this_rank import CASE, RANK, SHORT, SIZE, group_with
from torch import Tensor
from torch.nn.parallel import DistributedDataParallel

import weft

dist.init_process_group("weft")
Use = Callable[[Tensor, dist.ProcessGroup], object]


def add_up(tensor: Tensor, group: dist.ProcessGroup) -> None:
    dist.all_reduce(tensor, group=group)


def mismatch(tensor: Tensor, group: dist.ProcessGroup) -> dist.Work:
    return dist.all_reduce(tensor, dist.ReduceOp.MAX if RANK else dist.ReduceOp.MIN, group, async_op=True)


def await_end(work: dist.Work) -> dist.Work:
    ended = work.get_future()
    while not ended.done():
        time.sleep(0.01)
    return work


def spoil(tensor: Tensor) -> Tensor:
    await_end(mismatch(tensor, dist.new_group()))
    return tensor


def assert_refused(tensor: Tensor, use: Use = add_up) -> None:
    group = dist.new_group()
    with pytest.raises(weft.AbortedError, match="nobody has asked"):
        use(tensor, group)
        dist.barrier(group)  # For a rank that reads nothing.
    dist.barrier()
    dist.destroy_process_group(group)


def assert_usable(tensor: Tensor) -> None:
    add_up(tensor.fill_(1), dist.group.WORLD)
    assert tensor.eq(SIZE).all()


def what_does_not_tell_the_script() -> None:
    def leave_it(work: dist.Work, group: dist.ProcessGroup) -> dist.Work:
        time.sleep(1)  # To ask the group would tell the backend, if not the script.
        return work

    def drop_it(work: dist.Work, group: dist.ProcessGroup) -> None:
        leave_it(work, group)

    def await_its_result(work: dist.Work, group: dist.ProcessGroup) -> None:
        work.get_future_result().wait()

    def destroy_its_group(work: dist.Work, group: dist.ProcessGroup) -> None:
        dist.destroy_process_group(group)

    # The later ones share a connection with their readers.
    for ignore in 2 * [leave_it, drop_it, lambda work, _: await_end(work), await_its_result, destroy_its_group]:
        output, group = torch.zeros(2 * SIZE), dist.new_group()
        dist.barrier(group)
        _kept = ignore(dist.all_gather_into_tensor(output[:(RANK + 1) * SIZE], torch.ones(RANK + 1), group, True), group)
        assert_refused(output)
        assert_usable(output)  # The refusal has told it.


def what_tells_the_script() -> None:
    def destroy_after_an_error_elsewhere(work: dist.Work, group: dist.ProcessGroup) -> None:
        with pytest.raises(weft.MismatchError):
            mismatch(torch.ones(1), dist.new_group()).wait()
        dist.destroy_process_group(group)

    ways: list[Callable[[dist.Work, dist.ProcessGroup], object]] = [
        lambda work, _: work.wait(),
        lambda work, _: work.is_completed(),
        lambda work, _: work.is_success(),
        lambda work, _: work.exception(),
        lambda work, _: work.get_future().wait(),
        lambda _, group: dist.barrier(group),
        lambda _, group: group.abort(),
        destroy_after_an_error_elsewhere,
    ]
    for learn in ways:
        work = await_end(mismatch(tensor := torch.ones(5), group := dist.new_group()))
        with contextlib.suppress(weft.MismatchError):
            learn(work, group)
        assert_usable(tensor)


def every_way_to_read() -> None:
    def send(tensor: Tensor, group: dist.ProcessGroup) -> None:
        dist.send(tensor, 0, group) if RANK else dist.recv(torch.ones(len(tensor)), 1, group)

    uses: list[Use] = [
        lambda tensor, group: add_up(tensor[-1:], group),
        lambda tensor, group: add_up(tensor[::3], group),
        lambda tensor, group: add_up(torch.from_numpy(tensor.numpy()), group),
        lambda tensor, group: dist.all_reduce(tensor, group=group, async_op=True).wait(),
        lambda tensor, group: dist.broadcast(tensor, 1, group),
        lambda tensor, group: dist.all_gather_into_tensor(torch.ones(SIZE * len(tensor)), tensor, group),
        lambda tensor, group: dist.all_reduce(torch.ones(1), dist._make_nccl_premul_sum(tensor[:1]), group),
        send,
    ]
    for use in uses:
        assert_refused(spoil(torch.ones(8)), use)


def what_is_not_spoilt() -> None:
    matrix = torch.ones(4, 2)
    spoil(matrix[:, 0])
    assert_usable(matrix[:, 1])
    assert_refused(matrix)

    own, root = torch.ones(RANK + 1), torch.ones(RANK + 1)
    await_end(dist.all_gather_into_tensor(torch.ones(SIZE * len(own)), own, dist.new_group(), async_op=True))
    assert_usable(own[:1])
    await_end(dist.broadcast(root, 0, dist.new_group(), async_op=True))
    dist.broadcast(root[:1], 0)

    unmatched = dist.irecv(tensor := torch.ones(3), 1 - RANK, group := dist.new_group())
    dist.destroy_process_group(group)
    await_end(unmatched)
    assert_usable(tensor)


def overwritten_outputs() -> None:
    tensor = spoil(torch.ones(2 * SIZE))
    dist.all_gather(list(tensor.chunk(SIZE)), torch.ones(2), async_op=True)
    assert_usable(tensor)

    dist.all_gather_into_tensor(spoil(tensor)[:SIZE], torch.ones(1))
    assert_usable(tensor[:SIZE])
    assert_refused(tensor)


def freed_output() -> None:
    memory = numpy.ones(8, numpy.float32)
    spoil(torch.from_numpy(memory))
    time.sleep(0.2)  # For the thread that has completed the future to let go of the tensor.
    assert_usable(torch.from_numpy(memory))


def receive_that_fails_alone() -> None:
    group = group_with(SHORT)
    with pytest.raises(weft.TimedOutError):
        dist.recv(torch.ones(1), group=group)
    await_end(dist.irecv(tensor := torch.ones(1), group=group))
    dist.barrier()
    with pytest.raises(weft.AbortedError, match="nobody has asked"):
        add_up(tensor, group)


def sparse_sum_that_fails() -> None:
    await_end(dist.all_reduce(tensor := torch.ones(RANK + 1).to_sparse(), group=dist.new_group(), async_op=True))
    assert_refused(tensor)


def backward_that_fails() -> None:
    group = dist.new_group()
    model = DistributedDataParallel(torch.nn.Linear(4, 1, bias=False), process_group=group, gradient_as_bucket_view=True)
    loss = model(torch.ones(4)).sum()
    mismatch(torch.ones(1), group)
    with pytest.raises(RuntimeError, match="MismatchError"):
        loss.backward()
    assert_usable(model.module.weight.grad)


globals()[CASE]()
