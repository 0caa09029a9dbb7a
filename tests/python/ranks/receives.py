"""One rank of a job in which each receive must get its own message, or an error."""
import collections
import itertools
import os
import random
import resource
import time
from typing import Callable

import pytest
import torch
import torch.distributed as dist
from this_rank import CASE, LONG, RANK, SHORT, SIZE, group_with, hear, ones, tell

import weft
import weft.torch_backend

dist.init_process_group("weft")


def random_programs() -> None:
    """Receives are posted early or late, from a named rank or from any, and some are never needed."""
    own = random.Random(RANK)
    dist.irecv(ones(), (RANK + 1) % SIZE, tag=99)
    for seed in range(40):
        chance = random.Random(seed)
        tags = [-5, 0, 1, 7, 2**31 - 1]
        messages = [(chance.randrange(SIZE), chance.randrange(SIZE), chance.choice(tags)) for _ in range(30)]
        # A receive from any rank could take a named one's send, so those have tags of their own.
        from_any = set(chance.sample(tags, 2))
        late = {each for each in messages if each[2] not in from_any and chance.random() < 0.3}
        posted, sends, sent, received = [], [], collections.Counter(), collections.Counter()

        def post(is_late: bool) -> None:
            for sender, receiver, tag in own.sample(messages, len(messages)):
                if receiver == RANK and ((sender, receiver, tag) in late) == is_late:
                    tensor = torch.zeros(3, dtype=torch.int64)
                    posted.append((dist.irecv(tensor, None if tag in from_any else sender, tag=tag), tensor, tag))
                    if own.random() < 0.2:
                        own.choice(posted)[0].is_completed()

        post(is_late=False)
        for message in own.sample(messages, len(messages)):
            sender, receiver, tag = message
            if sender == RANK:
                sends.append(dist.isend(torch.tensor([RANK, tag, sent[message]]), receiver, tag=tag))
                sent[message] += 1
                if message not in late:
                    sends[-1].wait()
        dist.barrier()
        post(is_late=True)
        for work, tensor, tag in posted:
            route = work._source_rank(), tag
            assert tensor.tolist() == [*route, received[route]], f"seed {seed}"
            received[route] += 1
        for work in sends:
            work.wait()
        dist.barrier()


def receives_into_one_tensor() -> None:
    for senders in 10 * [(None, None, None), (None, 1, None), (1, None, 1)]:
        tags, latest = (7, 3, 5), torch.zeros(1, dtype=torch.int64)
        works = [dist.isend(torch.tensor([tag]), 0, tag=tag) for tag in tags if RANK == 1]
        dist.barrier()
        works += [dist.irecv(latest, sender, tag=tag) for sender, tag in zip(senders, tags) if RANK == 0]
        for work in works:
            work.wait()
        assert RANK == 1 or latest.item() == tags[-1]


def blocking_sends_in_another_order() -> None:
    group, tags = group_with(LONG), (7, 3, 5)
    for senders in (1, 1, 1), (None, None, None), (None, 1, None), (1, None, 1):
        for order in itertools.permutations(tags):
            latest = torch.zeros(3, 2, dtype=torch.int64)[:, 0]
            works = [dist.irecv(latest, sender, group, tag) for sender, tag in zip(senders, tags) if RANK == 0]
            for tag in order if RANK == 1 else ():
                dist.send(torch.full([3], tag), 0, group, tag)
            for work in works:
                work.wait()
            assert RANK == 1 or latest.eq(tags[-1]).all()


def blocking_sends_into_tensors_that_partly_overlap() -> None:
    group, parts = group_with(LONG), {7: slice(0, 9, 2), 3: slice(2, 7), 5: slice(4, 12)}
    for senders in (None, None, None), (None, 1, None), (1, None, 1):
        for order in itertools.permutations(parts):
            latest, expected, works = torch.zeros(12), torch.zeros(12), []
            messages = {tag: torch.arange(12.)[part] + 100 * tag for tag, part in parts.items()}
            for sender, (tag, part) in zip(senders, parts.items()):
                expected[part] = messages[tag]
                works += [dist.irecv(latest[part], sender, group, tag)] if RANK == 0 else []
            for tag in order if RANK == 1 else ():
                dist.send(messages[tag], 0, group, tag)
            for work in works:
                work.wait()
            assert RANK == 1 or latest.equal(expected)


def blocking_send_into_part_of_an_element() -> None:
    group, latest = group_with(SHORT), torch.zeros(2, dtype=torch.int32)
    tensors = {1: latest, 2: latest.view(torch.uint8)[:2]}
    works = [dist.irecv(tensor, None, group, tag) for tag, tensor in tensors.items() if RANK == 0]
    for tag in (2, 1) if RANK == 1 else ():
        dist.send(tensors[tag], 0, group, tag)
    for work in works:
        work.wait()


def passed_by_a_strided_receive() -> None:
    """What the first receive may still write is listed element by element, which must not take a hundred times its memory."""
    whole, before = torch.zeros(1 << 19), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    tensors = {1: whole, 2: whole[::2]}
    works = [dist.irecv(tensor, None, tag=tag) for tag, tensor in tensors.items() if RANK == 0]
    for tag in (2, 1) if RANK == 1 else ():
        dist.send(tensors[tag].contiguous(), 0, tag=tag)
    for work in works:
        work.wait()
    assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before < 20 * whole.nbytes >> 10


def second_receive_behind_one_that_is_put_off(sender: int | None = None) -> None:
    """The first writes to shared memory, and so ends only after the sum."""
    group = group_with(SHORT)
    first, second = weft.torch_backend.empty([4], group=group).fill_(1), torch.zeros(4)
    if RANK == 0:
        for _ in range(2):
            dist.send(torch.ones(4), 1, group)
        dist.all_reduce(first, group=group)
    else:
        for work in dist.all_reduce(first, group=group, async_op=True), dist.irecv(first, 0, group), dist.irecv(second, sender, group):
            work.wait()


def named_receive_behind_one_that_is_put_off() -> None:
    second_receive_behind_one_that_is_put_off(sender=0)


def very_many_posted() -> None:
    """To ask about every tag for each message would take a million questions."""
    for tags in range(1500), [0] * 200:
        received = torch.zeros(len(tags), 1)
        works = [dist.irecv(row, 1, tag=tag) for row, tag in zip(received, tags) if RANK == 0]
        dist.barrier()
        for tag in reversed(tags if RANK == 1 else []):
            dist.send(torch.ones(1), 0, tag=tag)
        dist.barrier()
        assert all(work.wait() for work in works) and (RANK == 1 or received.eq(1).all())


def leaving_with_sends_waiting() -> None:
    for sender in 1, None:
        group, tensors = group_with(LONG), torch.full([4, 1000], RANK)
        sends = [dist.isend(row, 0, group) for row in tensors if RANK == 1]
        dist.barrier(group)
        if RANK == 0:
            for row in tensors:
                dist.irecv(row, sender, group)
            dist.destroy_process_group(group)
        assert all(work.wait() for work in sends) and tensors.eq(1).all()


def leaving_with_the_future_of_an_unmatched_receive() -> None:
    group = group_with(LONG)
    if RANK == 0:
        dist.irecv(ones(), group=group).get_future()
        dist.destroy_process_group(group)
    dist.barrier()


def needless_receives_fail_nothing() -> None:
    """Rank 1 leaves with some unmatched, and the others have some from it."""
    group = group_with(LONG)
    works = [dist.irecv(ones(), sender, group, tag=9) for sender in range(SIZE) for _ in range(40)]
    dist.barrier(group)
    if RANK == 1:
        dist.destroy_process_group(group)
        return tell("left")
    hear("left")
    time.sleep(2.5)  # A receive that was needed would have found that out.
    others = [rank for rank in range(SIZE) if rank not in (1, RANK)]
    sends = [dist.isend(torch.tensor([RANK]), other, group) for other in others]
    for other in others:
        dist.recv(got := torch.tensor([-1]), other, group)
        assert got.item() == other
    assert all(work.wait() for work in sends)
    tell(f"done {RANK}")
    for other in others:
        hear(f"done {other}")
    with pytest.raises(weft.PeerLostError, match="rank 1"):
        works[40 + RANK].wait(LONG * 2)


def long_batches() -> None:
    """Of mixed sizes, some too large to be posted to the library, and with receives from any rank among them."""
    for seed in range(6):
        chance = random.Random(seed)
        sizes = chance.choices([0, 1, 1000, 70_000, 5_000_000], [10, 100, 200, 20, 1], k=300)
        tags = chance.choices(range(chance.choice([1, 3, 40])), k=len(sizes))
        tensors = [torch.full([size], -1 if RANK else number, dtype=torch.int32) for number, size in enumerate(sizes)]
        if RANK == seed % 2:
            time.sleep(0.1)
        works = [dist.irecv(tensor, None if chance.random() < 0.01 else 0, tag=tag) if RANK else dist.isend(tensor, 1, tag=tag)
                 for tensor, tag in zip(tensors, tags)]
        if seed % 3 == 0:  # The sends must then end without anybody's asking for a receive.
            assert RANK == 1 or all(work.wait() for work in works)
            dist.barrier()
        for number in chance.sample(range(len(works)), len(works)):
            assert works[number].wait() and tensors[number].eq(number).all(), f"seed {seed}"


def messages_to_itself_once_alone() -> None:
    group = group_with(LONG)
    if RANK == 1:
        return dist.destroy_process_group(group)
    work = dist.irecv(tensor := torch.zeros(1), 0, group)
    with pytest.raises(weft.PeerLostError, match="nobody is left"):
        dist.recv(ones(), group=group)
    assert dist.isend(torch.ones(1), 0, group).wait() and work.wait() and tensor.item() == 1


def queued_receives_outlast_the_timeout() -> None:
    """On links of 20 Mb/s, they take 10 s."""
    group, tensors = group_with(6 * SHORT), torch.ones(5, 1_250_000)
    works = [dist.isend(row, 0, group) if RANK else dist.irecv(row, None, group) for row in tensors]
    while not all([work.is_completed() for work in works]):
        time.sleep(0.01)


def posted_before_a_long_outage() -> None:
    group, first, second = group_with(LONG), torch.zeros(1), torch.zeros(1)
    early = dist.irecv(first, 1, group) if RANK == 0 else None
    group.set_timeout(3 * SHORT)
    tell(f"ready {RANK}")
    hear("back")
    group.set_timeout(LONG)
    if RANK == 1:
        for value in 1.0, 2.0:
            dist.send(torch.tensor([value]), 0, group)
    else:
        dist.recv(second, 1, group)
        assert early.wait() and (first.item(), second.item()) == (1, 2)


def calls_that_never_begin_fail_the_group() -> None:
    """Each waits for a receive from any rank, which times out. The peer's call must not meet a later one."""
    def sparse_over(values: torch.Tensor) -> torch.Tensor:
        return torch.sparse_coo_tensor([[0]], values, [1])

    calls: list[Callable[[torch.Tensor, dist.ProcessGroup], object]] = [
        lambda x, group: dist.all_reduce(x, group=group),
        lambda x, group: dist.all_reduce(ones(), dist._make_nccl_premul_sum(x), group),
        lambda x, group: dist.all_reduce(sparse_over(x), group=group),
        lambda x, group: dist.recv(x, 0, group) if RANK else dist.send(x, 1, group),
    ]
    for number, call in enumerate(calls):
        group = group_with(LONG if RANK else SHORT)
        if RANK == 0:
            dist.irecv(never_written := torch.ones(1), group=group)
            group.set_timeout(LONG)
            with pytest.raises(weft.TimedOutError):
                call(never_written, group)
            tell(f"gave up {number}")
        hear(f"gave up {number}")
        with pytest.raises(weft.AbortedError, match="cut short"):
            call(torch.ones(1), group)


def all_senders_cut_off() -> None:
    """Rank 1 leaves, and the host of rank 2 is cut off."""
    os.environ["WEFT_UNREACHABLE_TIMEOUT"] = "5"
    group = group_with(LONG)
    dist.barrier()
    if RANK == 1:
        dist.destroy_process_group(group)
    tell(f"ready {RANK}")
    hear("told" if RANK else "cut")
    if RANK == 0:
        with pytest.raises(weft.TimedOutError, match="host2"):
            dist.recv(ones(), group=group)
        tell("told")


globals()[CASE]()
