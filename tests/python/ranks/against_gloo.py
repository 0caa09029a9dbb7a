"""One rank of a job that does everything twice, over Weft and over Gloo, and compares."""
import re
import time
from datetime import timedelta

import torch
import torch.distributed as dist
from torch.distributed import ReduceOp
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook

dist.init_process_group("weft")
GLOO = dist.new_group(backend="gloo")
RANK, SIZE = dist.get_rank(), dist.get_world_size()
NEXT, PREVIOUS = (RANK + 1) % SIZE, (RANK - 1) % SIZE
ROOT = SIZE - 2


def sample(*shape, dtype=torch.float32):
    """Small whole numbers, so that every order of reduction gives the same bits."""
    return torch.randint(0 if dtype == torch.bool else 1, 3, shape).to(dtype)


def compare(case, *arguments):
    results = []
    for group in [dist.group.WORLD, GLOO]:
        torch.manual_seed(RANK)
        results.append(case(group, *arguments))
    torch.testing.assert_close(*results, msg=lambda why: f"{case.__name__}{arguments}: {why}")


def all_reduce(group, dtype, op, length=2500):
    tensor = sample(length, dtype=dtype)
    dist.all_reduce(tensor, op, group)
    return tensor


def many_in_flight(group):
    tensors = [sample(100 * index) for index in range(20)]
    works = [dist.all_reduce(tensor, group=group, async_op=True) for tensor in tensors]
    return [work.get_future().wait() for work in works]


def not_contiguous(group):
    tensor = sample(30, 40)
    view = tensor.t()[::2]
    operand = view.contiguous() if group is GLOO else view
    dist.all_reduce(operand, group=group)
    if group is GLOO:
        view.copy_(operand)
    return tensor


def reduce(group):
    tensor = sample(999)
    dist.reduce(tensor, ROOT, group=group)
    return tensor if RANK == ROOT else None


def broadcast(group, dtype):
    tensor = sample(70, 71, dtype=dtype)
    dist.broadcast(tensor, ROOT, group)
    return tensor


def all_gather(group):
    parts, whole = [torch.empty(33, 5) for _ in range(SIZE)], torch.empty(SIZE * 1001)
    dist.all_gather(parts, sample(33, 5), group)
    dist.all_gather_into_tensor(whole, sample(1001), group)
    return parts, whole


def reduce_scatter(group):
    from_list, from_tensor = torch.empty(300), torch.empty(20_001)
    dist.reduce_scatter(from_list, [sample(300) for _ in range(SIZE)], ReduceOp.MAX, group)
    dist.reduce_scatter_tensor(from_tensor, sample(SIZE * 20_001), group=group)
    return from_list, from_tensor


def gather_and_scatter(group):
    parts = [torch.empty(50) for _ in range(SIZE)] if RANK == ROOT else None
    dist.gather(sample(50), parts, ROOT, group)
    part = torch.empty(50)
    dist.scatter(part, parts and parts[::-1], ROOT, group)
    return parts, part


def gather_over_the_input(group):
    """The root's input is also where another rank's part is to go."""
    own = sample(50)
    parts = [own if rank == NEXT else torch.empty(50) for rank in range(SIZE)] if RANK == ROOT else None
    dist.gather(own, parts, ROOT, group)
    return parts


def all_to_all(group):
    even = torch.empty(SIZE * 7, 3)
    dist.all_to_all_single(even, sample(SIZE * 7, 3), group=group)
    splits = [(RANK + peer) % 3 * 400 for peer in range(SIZE)]
    uneven = torch.empty(sum(splits))
    dist.all_to_all_single(uneven, sample(sum(splits)), splits, splits, group)
    parts = [torch.empty(4) for _ in range(SIZE)]
    dist.all_to_all(parts, [sample(4) for _ in range(SIZE)], group)
    return even, uneven, parts


def messages(group):
    first, second, batched = torch.empty(10), torch.empty(20), torch.empty(5000)
    # The tags cross, and a collective comes between the receives and their sends.
    works = [dist.irecv(second, PREVIOUS, group, tag=2), dist.irecv(first, PREVIOUS, group, tag=1)]
    dist.barrier(group)
    dist.send(sample(10), NEXT, group, tag=1)
    dist.send(sample(20), NEXT, group, tag=2)
    works += dist.batch_isend_irecv([dist.P2POp(dist.isend, sample(5000), NEXT, group),
                                     dist.P2POp(dist.irecv, batched, PREVIOUS, group)])
    for work in works:
        work.wait()
    return first, second, batched


def from_any_rank(group, tag):
    """Each rank sends the root two messages, which must keep their order."""
    if RANK != ROOT:
        for number in range(2):
            dist.send(torch.full([3000], 10 * RANK + number), ROOT, group, tag)
        return None
    by_sender = {}
    for _ in range(2 * (SIZE - 1)):
        tensor = torch.empty(3000, dtype=torch.int64)
        by_sender.setdefault(dist.recv(tensor, group=group, tag=tag), []).append(tensor)
    return by_sender


def sparse(group):
    dense = sample(40, 6, 2) * (torch.rand(40, 1, 1) < RANK / SIZE)  # Rank 0 has no entries.
    tensor = dense.to_sparse(sparse_dim=2)
    dist.all_reduce(tensor, group=group)
    return tensor.to_dense()


def sparse_sums_are_rounded_once() -> None:
    tensor = torch.tensor([256.0 if RANK == 0 else 1.0], dtype=torch.bfloat16).to_sparse()
    dist.all_reduce(tensor)
    assert tensor.to_dense().item() == 255 + SIZE


def sparse_gradients(group):
    embedding = torch.nn.Embedding(50, 4, sparse=True)
    model = torch.nn.parallel.DistributedDataParallel(embedding, process_group=group)
    model(torch.randint(50, [20])).sum().backward()
    return embedding.weight.grad.to_dense()


def objects(group):
    gathered, told = [None] * SIZE, [[RANK] * RANK]
    dist.all_gather_object(gathered, list(range(RANK + 1)), group)
    dist.broadcast_object_list(told, ROOT, group)
    return gathered, told


def subgroup(group):
    odd = dist.new_group(list(range(1, SIZE, 2)), backend=dist.get_backend(group))
    return all_reduce(odd, torch.int64, ReduceOp.SUM) if RANK % 2 else None


def functional(group):
    from torch.distributed import _functional_collectives as collectives
    return (collectives.all_reduce(sample(64), "sum", group) + 0,
            collectives.all_gather_tensor(sample(64), 0, group) + 0)


def coalesced(group):
    tensors = [sample(3), sample(5)]
    dist.all_reduce_coalesced(tensors, group=group)
    gathered = [[torch.empty(3), torch.empty(5)] for _ in range(SIZE)]
    dist.all_gather_coalesced(gathered, [sample(3), sample(5)], group)
    return tensors, gathered


def fully_sharded(group):
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard
    model = fully_shard(torch.nn.Linear(30, 50), mesh=DeviceMesh.from_group(group, "cpu"))
    model(sample(2, 30)).square().mean().backward()
    return [parameter.grad.to_local() for parameter in model.parameters()]


def gradients(group, hook):
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(40, 40), process_group=group)
    if hook is powerSGD_hook.powerSGD_hook:
        state = powerSGD_hook.PowerSGDState(group, start_powerSGD_iter=2)
        model.register_comm_hook(state, hook)
    else:
        model.register_comm_hook(group, hook)
    for _ in range(4):
        model.zero_grad()
        model(sample(2, 40)).sum().backward()
    return [parameter.grad for parameter in model.parameters()]


def expect_error(words, call):
    try:
        call()
    except RuntimeError as error:
        assert re.search(words, str(error)), error
    else:
        raise AssertionError(f"no error that says {words!r}")


def bad_calls():
    freed = sample(100)
    freed.untyped_storage().resize_(0)
    for message, bad_call in {
        "freed": lambda: dist.all_reduce(freed),
        "only with SUM": lambda: dist.all_reduce(sample(3).to_sparse(), ReduceOp.MAX),
        "cannot be reduced": lambda: dist.all_reduce(sample(3, dtype=torch.float8_e5m2)),
        "take no floats": lambda: dist.all_reduce(sample(3), ReduceOp.BXOR),
        "must have 3 elements": lambda: dist.all_gather([sample(2)] * SIZE, sample(3)),
        f"must have {3 * SIZE} elements": lambda: dist.all_gather_into_tensor(sample(2), sample(3)),
    }.items():
        expect_error(message, bad_call)


def disagreement():
    group = dist.new_group()
    if RANK == ROOT:
        expect_error("allreduce", lambda: dist.gather(sample(8), dst=0, group=group))
    else:
        expect_error("gather", lambda: dist.all_reduce(sample(8), group=group))


def missing_at_a_barrier():
    dist.barrier()
    group = dist.new_group(timeout=timedelta(seconds=5))
    if RANK != ROOT:
        expect_error("host3 has not started it", lambda: dist.barrier(group))  # Where ROOT is.


def receives_match_in_order():
    """A later receive from a named rank must not take the send that an earlier one can have."""
    first, second = torch.empty(1), torch.empty(1)
    works = [dist.irecv(first, tag=5), dist.irecv(second, PREVIOUS, tag=5)]
    dist.barrier()
    for value in 1.0, 2.0:
        dist.send(torch.tensor([value]), NEXT, tag=5)
    for work in works:
        work.wait()
    assert (first.item(), second.item(), works[0]._source_rank()) == (1, 2, PREVIOUS)


def shortened_timeout():
    group = dist.new_group()
    group.set_timeout(timedelta(seconds=1))
    started = time.monotonic()
    if RANK == ROOT:
        expect_error("no rank has sent anything", lambda: dist.recv(sample(3), group=group))
        expect_error("timeout", lambda: dist.barrier(group))
        assert 2 <= time.monotonic() - started < 600
    dist.barrier()


def many_exchanges_in_place():
    tensors = [torch.arange(SIZE) + 10 * RANK + 100 * index for index in range(20)]
    ones = [1] * SIZE
    for work in [dist.all_to_all_single(each, each, ones, ones, async_op=True) for each in tensors]:
        work.wait()
    for index, tensor in enumerate(tensors):
        assert tensor.equal(10 * torch.arange(SIZE) + RANK + 100 * index)


FLOATS = [torch.float32, torch.float64, torch.bfloat16, torch.float16]
for dtype in FLOATS + [torch.int8, torch.uint8, torch.int32, torch.int64, torch.bool]:
    compare(broadcast, dtype)
    for op in [ReduceOp.SUM, ReduceOp.PRODUCT, ReduceOp.MIN, ReduceOp.MAX]:
        compare(all_reduce, dtype, op)
    for op in [] if dtype in FLOATS else [ReduceOp.BAND, ReduceOp.BOR, ReduceOp.BXOR]:
        compare(all_reduce, dtype, op)
compare(all_reduce, torch.float32, ReduceOp.AVG)
compare(all_reduce, torch.complex64, ReduceOp.SUM)
for length in [0, 1, 1_000_003]:
    compare(all_reduce, torch.float32, ReduceOp.SUM, length)
bad_calls()
disagreement()
missing_at_a_barrier()
shortened_timeout()
receives_match_in_order()
for tag in 0, 7:
    compare(from_any_rank, tag)
for case in [many_in_flight, not_contiguous, reduce, all_gather, reduce_scatter, gather_and_scatter,
             all_to_all, messages, objects, subgroup, coalesced, functional, fully_sharded, sparse,
             sparse_gradients, gather_over_the_input]:
    compare(case)
for hook in [default_hooks.allreduce_hook, powerSGD_hook.powerSGD_hook]:
    compare(gradients, hook)
sparse_sums_are_rounded_once()
many_exchanges_in_place()
print("all equal")  # It ends without destroy_process_group(), as many scripts do.
