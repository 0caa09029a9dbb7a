"""One rank of a job that runs the case which its first argument names."""
import atexit
import contextlib
import gc
import os
import random
import signal
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Callable

import pytest
import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.nn.parallel import DistributedDataParallel

import weft
from this_rank import CASE, LONG, RANK, SHORT, SIZE, group_with, hear, ones, parts, tell

dist.init_process_group("weft")


def in_many_buckets():
    torch.manual_seed(0)
    model = torch.nn.Sequential(*[torch.nn.Linear(64, 64) for _ in range(6)])
    return DistributedDataParallel(model, bucket_cap_mb=0.01)


def train(model, steps):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    torch.manual_seed(RANK)
    for _ in range(steps):
        optimizer.zero_grad()
        model(torch.randn(8, 64)).square().mean().backward()
        optimizer.step()
    weights = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
    everyones = [torch.empty_like(weights) for _ in range(SIZE)]
    dist.all_gather(everyones, weights)
    assert all(weights.equal(each) for each in everyones), "the replicas differ"


# ---- Callbacks


def power_sgd():
    model = in_many_buckets()
    state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
    model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
    train(model, 30)


def built_in_hooks():
    for hook in dist.BuiltinCommHookType.ALLREDUCE, dist.BuiltinCommHookType.FP16_COMPRESS:
        model = in_many_buckets()
        model._register_builtin_comm_hook(hook)
        train(model, 3)
    assert all(each.grad.half().float().equal(each.grad) for each in model.parameters())


def callbacks_in_any_timing():
    """Wherever a script adds its callbacks, each rank finds other futures finished by then."""
    chance = random.Random(RANK)

    def dawdle():
        time.sleep(chance.choice([0, 0, 0.005]))

    def start(value):
        dawdle()
        tensor = torch.tensor([value])
        checks.append((tensor, SIZE * value))
        return dist.all_reduce(tensor, async_op=True)

    def nested(_):
        start(2).get_future().then(lambda _: start(3).wait())

    for _ in range(40):
        checks = []
        start(1).get_future().then(nested)
        early = start(4).get_future()
        work = start(5)
        late = work.get_future().then(lambda _: start(6).wait())
        dawdle()
        early.then(lambda _: start(7).wait()).wait()
        late.wait()
        dist.barrier()
        assert [tensor.item() for tensor, _ in checks] == [total for _, total in checks]


def callback_that_waits_for_a_future():
    def weighted_mean(_, bucket):
        works = [dist.all_reduce(each, async_op=True) for each in (bucket.buffer(), torch.ones(1))]
        gradients, weight = [work.get_future() for work in works]
        return gradients.then(lambda total: total.value()[0] / weight.wait()[0])

    model = in_many_buckets()
    model.register_comm_hook(None, weighted_mean)
    train(model, 10)


def all_buckets_in_flight(hook=None):
    """Rank 0 computes its last gradient before rank 1 has begun to compute any."""
    model = in_many_buckets()
    if hook is not None:
        model.register_comm_hook(None, hook)
    train(model, 2)  # The first step has one bucket.
    loss = model(torch.randn(8, 64)).sum()
    if RANK == 0:
        model.module[0].weight.register_hook(lambda _: tell("computed"))
    hear("computed") if RANK else None
    loss.backward()


def all_compressed_buckets_in_flight() -> None:
    all_buckets_in_flight(default_hooks.bf16_compress_hook)


# ---- Results and errors


def every_way_of_asking():
    def fail():
        group = dist.new_group()
        return dist.all_reduce(torch.ones(RANK + 1), group=group, async_op=True)

    def poll(work):
        while not work.is_completed():
            time.sleep(0.001)

    for ask in [poll, dist.Work.wait, dist.Work.result, lambda work: work.get_future().wait(),
                lambda work: work.get_future().then(lambda ended: ended.value()).wait()]:
        with pytest.raises(RuntimeError, match="1 float32"):
            ask(work := fail())
        assert not work.is_success() and isinstance(work.exception(), weft.MismatchError)
    for group in None, dist.new_group(backend="gloo"):
        (work := dist.all_reduce(ones(), group=group, async_op=True)).wait()
        assert work.is_completed() and work.is_success() and work.exception() is None


def more_than_fit_in_flight():
    count = 3000
    tensors = [torch.full([10], index) for index in range(count)]
    dist.all_reduce_coalesced(tensors)
    hear("started") if RANK else None
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    received = torch.zeros(count, dtype=torch.int64)
    works += [dist.irecv(received[index : index + 1], 1 - RANK) for index in range(count)]
    works += [dist.isend(torch.tensor([index]), 1 - RANK) for index in range(count)]
    tell("started")
    for work in works:
        work.wait()
    assert all((tensor == 4 * index).all() for index, tensor in enumerate(tensors))
    assert received.equal(torch.arange(count))


def many_calls_in_many_groups():
    groups, tensors = [group_with(LONG) for _ in range(5)], torch.ones(5, 300, 4)
    hear("started") if RANK else None
    works = [dist.all_reduce(row, group=group, async_op=True)
             for group, rows in zip(groups, tensors) for row in rows]
    tell("started")
    for work in works:
        work.wait()
    assert (tensors == SIZE).all()


def more_tags_than_fit_in_flight():
    """All sends come first, and the last of them is received first."""
    tags = range(1, 1101)
    for tag in tags:
        dist.isend(torch.tensor([tag]), 1 - RANK, tag=tag)
    dist.barrier()
    received = {tag: torch.tensor([0]) for tag in tags}
    dist.recv(received[tags[-1]], 1 - RANK, tag=tags[-1])
    for work in [dist.irecv(received[tag], 1 - RANK, tag=tag) for tag in tags[:-1]]:
        work.wait()
    assert all(tensor.item() == tag for tag, tensor in received.items())
    dist.barrier()

    # The end of the script waits for a message on a further connection, too.
    if RANK == 0:
        dist.isend(torch.ones(1), 1, tag=tags[-1])
        return tell("ending")
    hear("ending")
    time.sleep(0.5)
    dist.recv(torch.ones(1), 0, tag=tags[-1])


def one_kind_of_call_takes_all_it_can():
    """The daemon takes no further client, so all tags share one connection."""
    others = []
    with pytest.raises(weft.UnavailableError):
        while True:
            others.append(weft.connect())
    tags = range(1000)
    received = torch.zeros(len(tags), 1, dtype=torch.int64)

    def send_all():
        return [dist.isend(torch.tensor([tag]), 1 - RANK, tag=tag) for tag in tags]

    def receive_all():
        works = [dist.irecv(received[tag], 1 - RANK, tag=tag) for tag in tags]
        for work in works:
            work.is_completed()  # Which starts it.
        return works

    for first, second in (send_all, receive_all), (receive_all, send_all):
        received.zero_()
        works = first()
        dist.all_to_all(parts(), parts())
        for work in works + second():
            work.wait()
        assert received.flatten().equal(torch.arange(len(tags)))


def messages_behind_all_that_fit():
    """On one connection, each rank first needs messages that have no room to start."""
    others = []
    with pytest.raises(weft.UnavailableError):
        while True:
            others.append(weft.connect())
    peer, tags = 1 - RANK, range(1100)
    received = torch.full((len(tags) + 40, 1), -1)
    sends = [dist.isend(torch.tensor([tag]), peer, tag=tag) for tag in tags]
    dist.recv(received[tags[-1]], peer, tag=tags[-1])
    dist.recv(received[tags[-2]], tag=tags[-2])  # From any rank.

    # Neither end of this one has room.
    later_tags = range(len(tags), len(tags) + 40)
    receives = [dist.irecv(received[tag], peer, tag=tag) for tag in later_tags]
    for work in receives:
        work.is_completed()  # Which starts it.
    dist.send(torch.tensor([later_tags[-1]]), peer, tag=later_tags[-1])
    receives[-1].wait()

    sends += [dist.isend(torch.tensor([tag]), peer, tag=tag) for tag in later_tags[:-1]]
    for work in [dist.irecv(received[tag], peer, tag=tag) for tag in tags[:-2]] + receives + sends:
        work.wait()
    assert received.flatten().equal(torch.arange(later_tags.stop))


def huge() -> torch.Tensor:
    """Each call needs its own, or it would wait for the one before it and not for memory."""
    return torch.empty(1 << 28)


def more_than_fit_in_memory():
    """No page is touched: each is ended by a call of another size, which only a started one meets."""
    tags = range(1, 71)
    if RANK == 0:
        hear("started")
        works = [dist.broadcast(ones(), 0, async_op=True)]
        works += [dist.isend(ones(), 1, tag=tag) for tag in tags]
    else:
        works = [dist.broadcast(huge(), 0, async_op=True) for _ in tags]
        works += [dist.irecv(huge(), 0, tag=tag) for tag in tags]
        assert not any([work.is_completed() for work in works])
        tell("started")
    for work in works:
        with pytest.raises(weft.MismatchError):
            work.wait()
    tell(f"ended {RANK}")
    hear(f"ended {1 - RANK}")


def memory_that_never_comes_free():
    group = group_with(LONG)
    if RANK == 0:
        for tag in range(1, 64):
            dist.irecv(huge(), 1, group, tag).is_completed()
        options = dist.BroadcastOptions()
        options.rootRank, options.timeout = 1, SHORT
        with pytest.raises(weft.UnavailableError, match="no room"):
            group.broadcast([huge()], options).wait()
        group.abort()
    dist.barrier()


def refused_calls_do_nothing():
    world, good, short = dist.group.WORLD, ones(), torch.ones(1)
    for bad_call in [
        lambda: world.allreduce_coalesced([good, ones(torch.float8_e5m2)]),
        lambda: world.all_gather_single_coalesced([torch.ones(SIZE * SIZE), short], [good, good]),
        lambda: world.reduce_scatter_single_coalesced([short, good], [good, good]),
        lambda: dist.all_to_all_single(torch.ones(SIZE + 1, SIZE), torch.ones(SIZE + 1, SIZE)),
    ]:
        if RANK == 0:
            with pytest.raises(weft.InvalidError):
                bad_call()
        dist.all_reduce(total := 5 * ones())
        assert total.equal(5 * SIZE * ones()) and good.equal(ones())


def different_collectives():
    calls = [
        lambda group: dist.gather(ones(), parts() if RANK == 0 else None, 0, group),
        lambda group: dist.scatter(ones(), parts() if RANK == 0 else None, 0, group),
        lambda group: dist.all_to_all(parts(), parts(), group),
        lambda group: dist.reduce(ones(), 0, group=group),
        lambda group: dist.reduce(ones(), 1, group=group),
        lambda group: dist.all_reduce(ones().to_sparse(), group=group),
        lambda group: dist.all_gather(list(torch.ones(SIZE, 3).long()), torch.ones(3).long(), group),
        *[lambda group, dtype=dtype: dist.all_reduce(ones(dtype), group=group)
          for dtype in (torch.float32, torch.bool, torch.int8, torch.int16, torch.int32)],
    ]
    for first in range(len(calls)):
        for second in range(first):
            group = dist.new_group()
            with pytest.raises(weft.MismatchError):
                calls[first if RANK else second](group)
            dist.barrier()
            dist.destroy_process_group(group)


def different_types():
    """Of one size, and all moved as bytes. dist.broadcast() would itself turn floats into uint8."""
    calls = [
        lambda group, tensor: group.broadcast(tensor, 0).wait(),
        lambda group, tensor: dist.all_gather(list(tensor.repeat(SIZE, 1)), tensor, group),
        lambda group, tensor: dist.all_to_all_single(tensor.clone(), tensor, group=group),
        lambda group, tensor: dist.gather(
            tensor, None if RANK else list(tensor.repeat(SIZE, 1)), 0, group),
        lambda group, tensor: dist.scatter(
            tensor, None if RANK else list(tensor.repeat(SIZE, 1)), 0, group),
    ]
    for types in [(torch.int8, torch.uint8), (torch.bool, torch.int8),
                  (torch.float8_e5m2, torch.float8_e4m3fn)]:
        for call in calls:
            group = dist.new_group()
            call(group, ones(types[0]))
            dist.barrier()
            with pytest.raises(weft.MismatchError):
                call(group, ones(types[RANK]))
            dist.barrier()
            dist.destroy_process_group(group)


def different_types_in_messages_and_lists():
    def differ(call, *arguments):
        group = dist.new_group()
        call(group, arguments[0]).wait()
        dist.barrier()
        with pytest.raises(weft.MismatchError):
            call(group, arguments[RANK]).wait()
        dist.barrier()
        dist.destroy_process_group(group)

    def message(sender):
        return lambda group, dtype: (dist.irecv(ones(dtype), sender, group) if RANK
                                     else dist.isend(ones(dtype), 1, group))

    def summed(group, types):
        return group.allreduce_coalesced([ones(dtype) for dtype in types])

    def gathered(group, types):
        inputs = [ones(dtype) for dtype in types]
        return group.allgather_into_tensor_coalesced([each.repeat(SIZE) for each in inputs], inputs)

    def scattered(group, types):
        outputs = [ones(dtype) for dtype in types]
        return group.reduce_scatter_tensor_coalesced(outputs, [each.repeat(SIZE) for each in outputs])

    for types in [(torch.int8, torch.uint8), (torch.float8_e5m2, torch.float8_e4m3fn),
                  (torch.int16, torch.uint16)]:
        differ(message(0), *types)
        differ(message(None), *types)
    for call, other in (summed, torch.int32), (scattered, torch.int32), (gathered, torch.uint8):
        differ(call, [torch.int8, other], [other, torch.int8])
    differ(lambda group, tensor: dist.reduce(tensor.clone(), 0, group=group, async_op=True),
           ones(torch.complex64), ones().repeat(2))
    with pytest.raises(weft.InvalidError):
        dist.all_gather_into_tensor(ones(torch.float8_e4m3fn).repeat(SIZE), ones(torch.float8_e5m2))


def all_to_all_with_any_splits():
    """Rank 0's parts are equal, so it need not give splits, whether or not those of the others are."""
    for extra in 0, 3:
        splits = [2 + extra * (RANK > 0 and peer > 0) for peer in range(SIZE)]
        given, output = splits if RANK else None, torch.empty(sum(splits), dtype=torch.int64)
        input = torch.full_like(output, RANK)
        [result] = dist.all_to_all_single(output, input, given, given, async_op=True).get_future().wait()
        expected = torch.arange(SIZE).repeat_interleave(torch.tensor(splits))
        assert output.equal(expected) and result.equal(expected)


def what_gloo_takes():
    dist.reduce(total := ones(torch.complex64) * 1j, 0)
    assert RANK > 0 or total.equal(ones() * SIZE * 1j)
    dist.reduce_scatter(part := ones(torch.complex64), [ones() * 1j] * SIZE)
    assert part.equal(ones() * SIZE * 1j)
    with torch.autocast("cpu"):
        dist.reduce_scatter(part := ones(torch.float16), [ones(torch.float16)] * SIZE)
    assert (part == SIZE).all()
    dist.all_gather(gathered := parts(), functional.all_reduce(ones(), "sum", dist.group.WORLD))
    assert all((each == SIZE).all() for each in gathered)


def nothing_keeps_a_tensor():
    tensor = ones()
    dist.send(tensor, 0) if RANK else dist.recv(tensor, 1)
    dist.all_reduce(tensor)
    storage = weakref.ref(tensor.untyped_storage())
    del tensor
    while storage() is not None:
        gc.collect()


# ---- Timeouts


def check_input_is_intact(start, error, elements=None):
    group, tensor = group_with(LONG), torch.full([SIZE + 1], RANK + 1.0)
    with pytest.raises(error):
        start(group, tensor).wait()
    assert tensor[:elements].eq(RANK + 1).all(), f"{start.__name__}: {tensor}"
    dist.barrier()


def inputs_are_intact_after_an_error():
    """On links of 20 Mb/s. In each call some data arrives, and the rest is too late or does not fit."""
    def large():
        return torch.ones(40_000_000)

    def aborted_soon(group, work):
        if RANK == SIZE - 1:
            threading.Timer(1, group.abort).start()
        return work

    def behind_another(group, tensor):
        dist.all_reduce(large(), group=group, async_op=True)
        return aborted_soon(group, dist.all_reduce(tensor, group=group, async_op=True))

    def coalesced(group, tensor):
        return aborted_soon(group, group.allreduce_coalesced([tensor, large()]))

    def all_gather_over_its_input(group, tensor):
        dist.all_reduce(large(), group=group, async_op=True)
        return aborted_soon(group, dist.all_gather_into_tensor(tensor[:SIZE], tensor[:1], group, async_op=True))

    def uneven_all_to_all(group, tensor):
        sent = [*tensor[:SIZE - 1].split(1), tensor[-1:] if RANK == SIZE - 1 else large()]
        received = [large(), large(), sent[-1]] if RANK == SIZE - 1 else tensor[:SIZE].split(1)
        return aborted_soon(group, dist.all_to_all(list(received), sent, group, async_op=True))

    def gather(group, tensor):
        parts = list(tensor[:SIZE].split(1)) if RANK == 0 else None
        time.sleep(0.5 * (RANK == SIZE - 1))
        return dist.gather(tensor[1:] if RANK == SIZE - 1 else tensor[1:2], parts, 0, group, async_op=True)

    for start in behind_another, coalesced, uneven_all_to_all:
        check_input_is_intact(start, weft.AbortedError)
    check_input_is_intact(all_gather_over_its_input, weft.AbortedError, elements=1)
    check_input_is_intact(gather, (weft.MismatchError, weft.AbortedError))


def exchange_that_outlasts_the_timeout():
    """Rank 1 has done its part at once, and the others take 6 s on links of 20 Mb/s."""
    group = group_with(4 * SHORT)
    splits = [3_750_000 if {RANK, peer} == {0, 2} else 1 for peer in range(SIZE)]
    tensor = torch.full([sum(splits)], float(RANK))
    dist.all_to_all_single(tensor, tensor, splits, splits, group)
    dist.barrier(group)
    assert tensor.equal(torch.arange(float(SIZE)).repeat_interleave(torch.tensor(splits)))


def gather_that_outlasts_the_timeout():
    """The root's link of 20 Mb/s needs 9 s for all parts."""
    group = group_with(4 * SHORT)
    gathered = torch.empty(SIZE, 1_800_000)
    dist.gather(torch.full([1_800_000], float(RANK)), list(gathered) if RANK == 0 else None, 0, group)
    assert RANK > 0 or (gathered == torch.arange(float(SIZE))[:, None]).all()


def gather_that_one_rank_never_calls() -> None:
    group = group_with(SHORT)
    if RANK == 0:
        with pytest.raises(weft.TimedOutError, match="host2"):
            dist.gather(ones(), None, 1, group)
    if RANK == 1:
        with pytest.raises(weft.TimedOutError, match="host2"):
            dist.gather(ones(), parts(), 1, group)
    dist.barrier()
    with pytest.raises(weft.TimedOutError, match="gather.*host2"):
        dist.barrier(group, timeout=LONG)
    dist.barrier()


def exchanges_after_a_long_broadcast():
    """The root has done its part at once, and the others take 6 s over a cable of 10 Mb/s."""
    group = group_with(4 * SHORT)
    dist.broadcast(torch.ones(1_800_000), 0, group)
    dist.gather(ones(), parts() if RANK == 0 else None, 0, group)
    dist.broadcast(torch.ones(1_800_000), 0, group)
    dist.all_to_all_single(ones(), ones(), group=group)


def gather_behind_a_long_broadcast():
    """As above, but the script does not wait for the broadcast."""
    group = group_with(4 * SHORT)
    gathered, total = parts() if RANK == 0 else None, ones()
    works = [dist.broadcast(torch.ones(1_800_000), 0, group, async_op=True),
             dist.gather(RANK * ones(), gathered, 0, group, async_op=True),
             dist.all_reduce(total, group=group, async_op=True)]
    for work in works:
        work.wait()
    assert total.equal(SIZE * ones())
    assert all(part.equal(rank * ones()) for rank, part in enumerate(gathered or []))


def shorter_timeout_behind_a_long_broadcast() -> None:
    group = group_with(4 * SHORT)
    dist.broadcast(torch.ones(1_800_000), 0, group, async_op=True)
    gather = dist.gather(RANK * ones(), gathered := None if RANK else parts(), 0, group, async_op=True)
    dist.barrier(group, timeout=3 * SHORT)
    gather.wait()
    assert all(part.equal(rank * ones()) for rank, part in enumerate(gathered or []))


def short_timeout_behind_a_gather_that_waits():
    """Rank 1 never calls."""
    group = group_with(LONG)
    if RANK == 0:
        dist.all_reduce(ones(), group=group, async_op=True)
        dist.gather(ones(), parts(), 0, group, async_op=True)
        with pytest.raises(weft.TimedOutError):
            dist.barrier(group, timeout=SHORT)
    dist.barrier()


def results_land_in_order_before_a_gather():
    for _ in range(30):
        whole = torch.zeros(SIZE * SIZE)
        works = [dist.all_gather_into_tensor(whole, step * ones(), async_op=True) for step in range(12)]
        works.append(dist.gather(ones(), parts() if RANK == 0 else None, 0, async_op=True))
        for work in works:
            work.wait()
        assert (whole == 11).all()


def all_gather_in_place_behind_another():
    for place in RANK, 0:
        tensor = torch.full([SIZE], float(RANK))
        dist.all_reduce(torch.ones(1_000_000), async_op=True)
        dist.all_gather_into_tensor(tensor, tensor[place:place + 1])
        assert tensor.equal(torch.arange(float(SIZE)))


def timeouts_of_one_call():
    def be_late():
        if RANK == 1:
            time.sleep(2 * SHORT.total_seconds())

    group = group_with(SHORT)
    be_late()
    dist.barrier(group, timeout=LONG)

    # Neither the receive nor its group suffers while nobody waits for it.
    group, tensor = group_with(SHORT), torch.zeros(1)
    work = dist.irecv(tensor, 1, group) if RANK == 0 else None
    be_late()
    dist.barrier(group, timeout=LONG)
    be_late()
    group.set_timeout(LONG if RANK else SHORT)
    work.wait(LONG) if RANK == 0 else dist.send(torch.ones(1), 0, group)
    assert RANK == 1 or tensor.item() == 1

    group = group_with(LONG)
    if RANK == 0:
        work = dist.barrier(group, async_op=True, timeout=SHORT)
        with pytest.raises(RuntimeError):
            work.wait(timedelta(milliseconds=1))
        with pytest.raises(weft.TimedOutError):
            work.wait()
        with pytest.raises(weft.TimedOutError, match="not every rank came"):
            dist.new_group(timeout=SHORT)
    dist.barrier()


def waits_after_polls():
    """The first wait's timeout counts, and no later one's."""
    for start, meet in (dist.irecv, dist.send), (dist.isend, dist.recv):
        group = group_with(LONG if RANK else 2 * SHORT)
        if RANK == 1:
            hear(start.__name__)
            time.sleep(3.5)
            meet(ones(), 0, group)
            continue
        work = start(ones(), 1, group)
        work.is_completed()
        time.sleep(0.05)
        tell(start.__name__)
        work.wait(LONG)

        work = start(ones(), 1, group)
        work.is_completed()
        with pytest.raises(weft.TimedOutError):
            with contextlib.suppress(weft.StillPendingError):
                work.wait(2.5 * SHORT)
            work.wait(LONG)
        tell(f"{start.__name__} has timed out")
    hear("isend has timed out")


def a_calls_timeout_is_not_the_next_ones() -> None:
    group, options = group_with(LONG), dist.AllToAllOptions()
    options.timeout = SHORT
    if RANK == 0:
        hear("started")
        group.alltoall_base(ones(), ones(), [], [], options).wait()
    else:
        work = dist.all_to_all_single(ones(), ones(), group=group, async_op=True)
        tell("started")
        work.wait()
        time.sleep(2 * SHORT.total_seconds())
    dist.all_to_all_single(output := ones(), RANK * ones(), group=group)
    assert output.tolist() == list(range(SIZE))


def sends_long_before_their_receives():
    def be_late():
        time.sleep(2 * SHORT.total_seconds())

    # More than are under way at a time, and one that the script waits for with a timeout of its own.
    group, sends = group_with(SHORT), 20
    if RANK == 0:
        works = [dist.isend(torch.full([1], number), 1, group) for number in range(sends)]
        be_late()
        dist.barrier()
        works[-1].wait(LONG)
    else:
        dist.barrier()
        be_late()
        group.set_timeout(LONG)
        for number in range(sends):
            dist.recv(tensor := torch.full([1], -1), 0, group)
            assert tensor.item() == number

    # Once the script waits, even for a later one, a send has the whole timeout and no more.
    group = group_with(SHORT)
    if RANK == 0:
        works = [dist.isend(ones(), 1, group) for _ in range(2)]
        time.sleep(SHORT.total_seconds() / 2)
        asked_at = time.monotonic()
        with pytest.raises(weft.TimedOutError, match="rank 1"):
            works[-1].wait()
        assert time.monotonic() - asked_at > 0.95 * SHORT.total_seconds()
    dist.barrier()


def sends_time_out_however_they_are_asked():
    def times_out(work):
        with pytest.raises(weft.TimedOutError, match="rank 1"):
            work.wait()

    # The patience of a wait that is over does not pass to the next.
    group = group_with(SHORT)
    if RANK == 0:
        first, second = [dist.isend(ones(), 1, group) for _ in range(2)]
        tell("posted")
        first.wait(LONG)
        second.is_completed()
        first.wait(LONG)
        times_out(second)
    else:
        hear("posted")
        group.set_timeout(LONG)
        dist.recv(ones(), 0, group)

    # Nor does that of an earlier send.
    group = group_with(LONG)
    if RANK == 0:
        dist.isend(ones(), 1, group)
        group.set_timeout(SHORT)
        times_out(dist.isend(ones(), 1, group))

    # Other threads' sends race this one to the daemon, and nobody asks for those.
    group = group_with(SHORT)
    if RANK == 0:
        with ThreadPoolExecutor(4) as pool:
            works = list(pool.map(lambda _: dist.isend(ones(), 1, group), range(200)))
        times_out(works[100])
    dist.barrier()


# ---- Groups, and their ends


def many_groups():
    groups = [dist.new_group() for _ in range(300 // SIZE)]
    totals = [torch.tensor([index]) for index in range(len(groups))]
    for work in [dist.all_reduce(each, group=group, async_op=True)
                 for each, group in zip(totals, groups)]:
        work.wait()
    assert [total.item() for total in totals] == [SIZE * index for index in range(len(groups))]
    for group in groups[:-1]:
        dist.destroy_process_group(group)
    gc.collect()
    dist.barrier(groups[-1])


def group_formed_during_a_restart():
    dist.barrier()
    tell(f"ready {RANK}")
    hear("killed")
    dist.barrier(dist.new_group())


def one_group_gives_a_frozen_daemon_up() -> None:
    group = group_with(SHORT)
    dist.barrier()
    tell(f"ready {RANK}")
    hear("frozen")
    work = dist.all_reduce(total := ones(), async_op=True)
    with pytest.raises((weft.TimedOutError, weft.UnavailableError)):
        dist.barrier(group)
    work.wait()
    assert total.equal(SIZE * ones())


def limited_wait_in_an_exchange() -> None:
    """The waiter looks for its receive's send, but not for as long as its daemon is frozen."""
    dist.barrier()
    tell(f"ready {RANK}")
    hear("frozen")
    received = torch.zeros(1, dtype=torch.int64)
    works = [dist.isend(torch.tensor([1 + RANK]), 1 - RANK), dist.irecv(received, 1 - RANK)]
    began = time.monotonic()
    with pytest.raises(weft.StillPendingError):
        works[0].wait(timedelta(milliseconds=100))
    assert time.monotonic() - began < 2
    for work in works:
        work.wait()
    assert received.item() == 2 - RANK


def blocking_calls_wake_no_other_thread() -> None:
    def sleeps_of_others() -> int:
        others = [each for each in Path("/proc/self/task").iterdir() if each.name != str(os.getpid())]
        lines = [line for each in others for line in (each / "status").read_text().splitlines()]
        return sum(int(line.split()[1]) for line in lines if line.startswith("voluntary_ctxt_switches"))

    torch.set_num_threads(1)
    calls, sent, received = 40, torch.full([1 << 18], RANK, dtype=torch.int32), torch.zeros(1 << 18, dtype=torch.int32)
    # After 50 ms a caller looks for signals, and leaves its call to the other threads meanwhile. So such a call does not count, nor the next.
    counted: list[tuple[int, float]] = []
    fewest = torch.zeros(1)
    while fewest < calls:
        dist.barrier()
        samples = [(sleeps_of_others(), time.monotonic())]
        for _ in range(calls + 1):
            dist.all_to_all_single(received, sent)
            samples.append((sleeps_of_others(), time.monotonic()))
        made = [(after[0] - before[0], after[1] - before[1]) for before, after in zip(samples, samples[1:])]
        counted += [call for before, call in zip(made, made[1:]) if max(before[1], call[1]) < 0.05]
        dist.all_reduce(fewest.fill_(len(counted)), dist.ReduceOp.MIN)
    sleeps, seconds = map(sum, zip(*counted))
    assert sleeps < len(counted) / 2 + 5 * seconds
    assert all((part == rank).all() for rank, part in enumerate(received.chunk(SIZE)))


def last_work(ending):
    """Only rank 0 waits for it, and rank 1 is by then on its way out."""
    total, message = torch.ones(1), torch.full([1], RANK)
    if RANK == 0:
        hear("ending")
        time.sleep(0.5)
        dist.reduce(total, 0)
        dist.recv(message, 1)
        assert (total.item(), message.item()) == (2, 1)
    else:
        dist.reduce(total, 0, async_op=True)
        dist.isend(message, 0)
        tell("ending")
    ending()


def last_work_before_destroying():
    last_work(dist.destroy_process_group)


def last_work_before_exiting():
    last_work(lambda: None)


def last_work_before_sys_exit():
    last_work(sys.exit)


def last_work_in_an_exit_handler():
    """The handler runs before the group's own, even if that takes a further connection later."""
    def meet():
        try:
            dist.barrier()
        except weft.Error:
            os._exit(1)  # An exit handler's error would not change the status.

    atexit.register(meet)
    for tag in range(1, 230):
        dist.send(ones(), 0, tag=tag) if RANK else dist.recv(ones(), 1, tag=tag)


def last_collective_long_before_the_root():
    """A script that runs to its end waits for longer than one that calls sys.exit()."""
    dist.barrier()
    time.sleep(0 if RANK else 12)
    work = dist.reduce(total := torch.ones(1), 0, async_op=True)
    assert RANK > 0 or (work.wait() and total.item() == SIZE)


def destroyed_on_the_way_out_of_an_error():
    if RANK == 0:
        hear("destroyed")
        return
    with pytest.raises(ZeroDivisionError):
        try:
            dist.barrier(async_op=True)
            _ = 1 / 0
        finally:
            dist.destroy_process_group()
    tell("destroyed")


def destroyed_by_a_signal_handler():
    if RANK == 0:
        hear("destroyed")
        return
    signal.signal(signal.SIGINT, lambda *_: dist.destroy_process_group())
    dist.barrier(async_op=True)
    signal.raise_signal(signal.SIGINT)
    assert not dist.is_initialized()
    tell("destroyed")


def ctrl_c_in_every_wait() -> None:
    """Rank 1 calls nothing."""
    def behind_a_future(group: dist.ProcessGroup) -> None:
        dist.barrier(group, async_op=True).get_future()
        dist.barrier(group, async_op=True)

    def destroy_with_work(group: dist.ProcessGroup) -> None:
        dist.barrier(group, async_op=True)
        dist.destroy_process_group(group)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    for wait in [dist.barrier, dist.monitored_barrier, lambda group: dist.recv(ones(), group=group),
                 lambda group: dist.all_reduce(ones().to_sparse(), group=group),
                 behind_a_future, destroy_with_work]:
        group = group_with(LONG)
        if RANK == 0:
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
                wait(group)
        dist.barrier()


def interrupted_before_the_wait() -> None:
    """Python may raise between the start of a blocking call and PyTorch's wait for it."""
    if RANK == 0:
        return hear("destroyed")
    options = dist.AllreduceOptions()
    options.asyncOp = False
    dist.group.WORLD.allreduce([ones()], options)
    dist.destroy_process_group()
    tell("destroyed")


def forked_with_work_in_flight() -> None:
    """As a data loader does. The child is refused, and its end does not disturb the parent."""
    hear("forked") if RANK else None
    work = dist.all_reduce(total := ones(), async_op=True)
    future = work.get_future()
    if RANK == 0 and os.fork() == 0:
        for call in work.wait, dist.barrier:
            with pytest.raises(weft.InvalidError, match="fork"):
                call()
        dist.destroy_process_group()
        atexit._run_exitfuncs()
        os._exit(0)
    assert RANK > 0 or os.wait()[1] == 0
    tell("forked")
    future.wait()
    assert total.equal(SIZE * ones())


def exit_with_stuck_work():
    """Rank 0 gives up with work in many groups, and rank 1 waits for it in another."""
    groups = [dist.new_group() for _ in range(20)]
    dist.barrier()
    if RANK == 1:
        with pytest.raises(weft.PeerLostError, match="rank 0"):
            dist.barrier()
        return
    for group in groups:
        dist.barrier(group, async_op=True)
    sys.exit(3)


def interrupted_anywhere():
    """By Ctrl-C, or by a signal handler that destroys the group."""
    def interrupt(*_):
        signals.append(attempt)
        if attempt % 2:
            dist.destroy_process_group(group)
        raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, interrupt)
    chance, tensor, signals = random.Random(1), torch.ones(50_000), []
    for attempt in range(200):
        group = dist.new_group()
        try:
            signal.setitimer(signal.ITIMER_REAL, chance.uniform(0.0001, 0.003))
            while attempt not in signals:  # Python drops what is raised in a finalizer.
                dist.broadcast(tensor, 0, group, async_op=True).get_future()
                dist.barrier(group)
        except (KeyboardInterrupt, RuntimeError):
            pass
        if attempt % 2 == 0:
            dist.destroy_process_group(group)


def gone(ending, bystanders=0):
    """The last rank ends while rank 0 waits for it in groups that it has never joined."""
    victim = SIZE - 1
    dist.barrier()
    if RANK == victim:
        hear("waiting")
        return ending()
    if RANK > 0:
        return hear("told")
    tensor = torch.ones(1)
    works = [dist.irecv(tensor, victim, tag=1), dist.isend(tensor, victim, tag=2)]
    works += [] if bystanders else [dist.irecv(tensor, tag=3)]
    threading.Timer(0.2, tell, ["waiting"]).start()
    for call in [dist.monitored_barrier, *(work.wait for work in works),
                 lambda: dist.recv(tensor, victim, tag=4)]:
        with pytest.raises(weft.PeerLostError, match=f"rank {victim}"):
            call()
    tell("told")


def dead_rank():
    gone(lambda: os._exit(0))


def departed_rank():
    gone(dist.destroy_process_group)


def departed_rank_among_others():
    gone(dist.destroy_process_group, bystanders=SIZE - 2)


def receives_that_nobody_is_left_for():
    """They must not abort the group, in which a collective may still lack an acknowledgement."""
    dist.barrier()
    if RANK == 1:
        hear("posted")
        return dist.destroy_process_group()
    works = [dist.irecv(ones()), dist.irecv(ones(), 1)]  # The first keeps the second from starting.
    tell("posted")
    for call in [*(work.wait for work in works), dist.barrier]:
        with pytest.raises(weft.PeerLostError, match="rank 1"):
            call()


def receive_that_is_never_matched() -> None:
    """It neither holds its rank back nor fails the others."""
    if RANK == 2:
        dist.irecv(ones(), 0)
        dist.irecv(ones(), 1, tag=7)
    began = time.monotonic()
    others_go_on_after_a_rank_has_left()
    assert RANK < 2 or time.monotonic() - began < 10, "it has waited for its messages"


def receives_that_nobody_asks_for() -> None:
    """Blocking sends end, in another order than the receives', and each reaches its own."""
    if RANK > 0:
        hear("sent 2") if RANK == 1 else None
        for number in range(2):
            dist.send(torch.tensor([10 * RANK + number]), 0)
        return tell(f"sent {RANK}")
    received = torch.zeros(4, 1, dtype=torch.int64)
    works = [dist.irecv(row, sender) for row, sender in zip(received, [1, 2, None, 1])]
    hear("sent 1")
    for work in works:
        work.wait()
    assert received.flatten().tolist() == [10, 20, 21, 11]


def columns_from_any_rank() -> None:
    """The send shares no memory with the receive, although they interleave."""
    grid, group = torch.full([4, 4], RANK), group_with(20 * SHORT)
    for work in [dist.irecv(grid[:, 0], group=group), dist.isend(grid[:, 1], 1 - RANK, group)]:
        work.wait()
    assert grid.tolist() == 4 * [[1 - RANK, RANK, RANK, RANK]]


def daemon_threads_that_call_during_the_exit() -> None:
    class SlowToFree:
        def __del__(self, sleep: Callable[[float], None] = time.sleep) -> None:
            sleep(2.5)  # So that the threads run while Python finalizes.

    def keep_calling(group: dist.ProcessGroup, has_called: threading.Event) -> None:
        tensor = ones()
        while True:
            with contextlib.suppress(weft.Error):
                dist.all_reduce(tensor, group=group)
            has_called.set()

    for group in [dist.new_group() for _ in range(2)]:
        has_called = threading.Event()
        threading.Thread(target=keep_calling, args=(group, has_called), daemon=True).start()
        has_called.wait()
    vars(sys)["slow_to_free"] = SlowToFree()


def others_go_on_after_a_rank_has_left():
    dist.barrier()
    if RANK == 2:
        dist.destroy_process_group()
        return tell("left")
    hear("left")
    if RANK == 1:
        time.sleep(4)  # Longer than it takes to give up on a rank that is gone.
    dist.send(torch.ones(1), 0, tag=1) if RANK else dist.recv(torch.ones(1), 1, tag=1)


def the_scripts_draws_are_its_own():
    before = random.getstate()
    if RANK == 1:
        time.sleep(1)  # Long enough for the other to ask whether this one is gone.
    dist.send(torch.ones(1), 0, tag=1) if RANK else dist.recv(torch.ones(1), 1, tag=1)
    assert random.getstate() == before


globals()[CASE]()
