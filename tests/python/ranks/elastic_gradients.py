"""Elastic jobs whose gradients last from step to step. The arguments are as for new_ranks.py."""
import contextlib
import functools
import mmap
import os
import sys
import threading
import time
from datetime import timedelta
from typing import Any, Callable

import pytest
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import weft
from new_ranks import ME, SIZE, STORE, commit_without_a_majority, meet
from weft.torch_backend.elastic import ElasticJob
from weft.torch_backend.lobby import Lobby

SECONDS_OF_SILENCE = 10  # After which a job counts as gone.


class Sum(torch.nn.Module):
    """Of its first terms, each of which so gets a gradient of one."""

    def __init__(self) -> None:
        super().__init__()
        self.terms = torch.nn.ParameterList(torch.zeros(()) for _ in range(3))

    def forward(self, count: int) -> torch.Tensor:
        # With sum(), all gradients would be views of one number.
        return torch.stack(list(self.terms)[:count]).dot(torch.ones(count))


def step_with_a_death(job: ElasticJob, *victims: int) -> bool:
    with job.attempt() as parallel:
        loss = parallel(3)
        if job.step == 2 and ME in victims:
            meet("dying", victims)
            os._exit(0)
        loss.backward()
    return job.commit()


def failed_attempt() -> None:
    job = ElasticJob(STORE, SIZE, model := Sum())
    dropped, zeroed, accumulated = model.terms
    while job.step < 4:
        if step_with_a_death(job, SIZE - 1):
            assert [each.grad.item() for each in (dropped, zeroed, accumulated)] == pytest.approx([1, 1, job.step])
            dropped.grad = None
            zeroed.grad.zero_()
    job.close()


def call_that_the_library_refuses() -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    unreadable = torch.frombuffer(mmap.mmap(-1, 4096, prot=0), dtype=torch.float32)
    with job.attempt():
        with pytest.raises(weft.InvalidError):
            dist.all_reduce(unreadable)
        dist.all_reduce(total := torch.ones(1))
    assert job.commit() and total.item() == SIZE
    job.close()


def step_beside(call: Callable[[dist.ProcessGroup], object]) -> None:
    """Of a background thread, whose peer comes only after the step."""
    job = ElasticJob(STORE, SIZE, Sum())
    saver = threading.Thread(target=call, args=(dist.new_group(),))
    with job.attempt():
        if ME == 0:
            saver.start()
            time.sleep(0.5)
        dist.all_reduce(torch.ones(1))
    assert job.commit()
    if ME != 0:
        saver.start()
    saver.join()
    job.close()


def call_of_a_background_thread() -> None:
    """As async_save makes them."""
    step_beside(dist.barrier)


def asynchronous_call_of_a_background_thread() -> None:
    """As a DTensor makes them."""
    step_beside(lambda group: dist.barrier(group, async_op=True).wait())


def timeout_in_a_subgroup_of_wrap() -> None:
    """The last rank is silent in a group that only `wrap` has called on."""
    def wrap(model: torch.nn.Module) -> DistributedDataParallel:
        group = dist.new_group(timeout=timedelta(seconds=5))
        if ME == SIZE - 1:
            STORE.wait(["trained"])
            os._exit(0)
        return DistributedDataParallel(model, process_group=group)

    meet("started", range(SIZE))
    job = ElasticJob(STORE, SIZE, Sum(), wrap=wrap, timeout=timedelta(seconds=SECONDS_OF_SILENCE))
    assert step_with_a_death(job) and dist.get_world_size() == SIZE - 1
    STORE.set("trained", "")
    job.close()


def survive_with(sum_up: Callable[[torch.Tensor], object]) -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    while job.step < 4:
        with job.attempt():
            if job.step == 2 and ME == SIZE - 1:
                os._exit(0)
            size = dist.get_world_size()
            assert dist.DeviceMesh.from_group(dist.group.WORLD, "cpu").mesh.tolist() == list(range(size))
            sum_up(total := torch.ones(1))
        assert not job.commit() or total.item() == size, "wrong answer"
    job.close()


def failure_that_a_callback_hides() -> None:
    survive_with(lambda total: dist.all_reduce(total, async_op=True).get_future().then(lambda _: total).wait())


def failure_that_nobody_waits_for() -> None:
    survive_with(lambda total: dist.all_reduce(total, async_op=True))


def failure_in_another_group() -> None:
    job, has_aborted = ElasticJob(STORE, SIZE, Sum()), False
    while job.step < 3:
        with job.attempt():
            group = dist.new_group()
            if job.step == 1 and ME == 0 and not has_aborted:
                has_aborted = True
                group.abort()
            else:
                dist.all_reduce(total := torch.ones(1), group=group, async_op=True)
        assert not job.commit() or total.item() == SIZE, "wrong answer"
    job.close()


def newcomer() -> None:
    meet("started", range(SIZE))
    if ME == SIZE - 1:
        STORE.wait(["trained"])
    wrap = functools.partial(DistributedDataParallel, init_sync=False, find_unused_parameters=True)
    job, is_whole = ElasticJob(STORE, SIZE - 1, model := Sum(), wrap=wrap), False
    while not is_whole:
        with job.attempt() as parallel:
            model.zero_grad(set_to_none=False)
            parallel(1 if job.step else 2).backward()
        if job.commit():
            is_whole = dist.get_world_size() == SIZE
            if job.step == 1:
                STORE.set("trained", "")
    assert [each.grad for each in model.terms] == [pytest.approx(1), 0, None]
    job.close()


def accumulate(founders: int, meanwhile: Callable[[ElasticJob], object], final_size: int) -> list[Any]:
    """Only the first attempt, which sums nothing, uses the second term, and only on rank 0. Returns the gradients."""
    wrap = functools.partial(DistributedDataParallel, init_sync=False, find_unused_parameters=True)
    job, is_summed = ElasticJob(STORE, founders, model := Sum(), wrap=wrap), False
    while not is_summed:
        meanwhile(job)
        with job.attempt() as parallel:
            is_last = job.step > 1 and dist.get_world_size() == final_size
            if job.step == 0 or is_last:
                with contextlib.nullcontext() if is_last else parallel.no_sync():
                    parallel(2 if job.step == 0 and ME == 0 else 1).backward()
        is_summed = job.commit() and is_last
    own = [None if each.grad is None else each.grad.item() for each in model.terms]
    dist.all_gather_object(everybodys := [own] * final_size, own)
    assert everybodys == [own] * final_size, "the gradients differ"
    job.close()
    return own


def death_amid_accumulation() -> None:
    gradients = accumulate(SIZE, lambda job: job.step == 1 and ME == SIZE - 1 and os._exit(0), SIZE - 1)
    assert gradients == [2, 0.5, None]


def no_majority_amid_accumulation() -> None:
    """Each rank commits alone. The step stands, and its gradients are brought back under a new wrapper."""
    def meanwhile(job: ElasticJob) -> None:
        if job.step != 1:
            return
        with job.attempt():
            pass
        commit_without_a_majority(job, range(SIZE))

    assert accumulate(SIZE, meanwhile, SIZE) == [pytest.approx(2), pytest.approx(1 / SIZE), None]


def newcomer_amid_accumulation() -> None:
    meet("started", range(SIZE))
    if ME == SIZE - 1:
        STORE.wait(["trained"])
    first, second, third = accumulate(SIZE - 1, lambda job: job.step == 1 and STORE.set("trained", ""), SIZE)
    assert first == pytest.approx(2) and 0 < second < 1 and third is None


def death_on_every_host() -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    with pytest.raises(weft.PeerLostError, match="the job is gone"):
        while True:
            step_with_a_death(job, *range(SIZE // 2, SIZE))
    job.close()


def long_step_without_a_host() -> None:
    """The rank that was left out must not take the job for gone."""
    job, was_left_out = ElasticJob(STORE, SIZE, Sum()), ME == SIZE - 2
    while step_with_a_death(job, SIZE - 1):
        pass
    time.sleep(0 if was_left_out else SECONDS_OF_SILENCE + 1)
    step_with_a_death(job)
    while dist.get_world_size() < SIZE - 1:
        step_with_a_death(job)
    job.close()


def newcomer_that_dies() -> None:
    os.environ["WEFT_UNREACHABLE_TIMEOUT"] = "0"
    meet("started", range(SIZE))
    if ME == SIZE - 1:
        STORE.wait(["founded"])
        wait = Lobby.await_invitation
        Lobby.await_invitation = lambda *arguments: (wait(*arguments), STORE.set("dead", ""), os._exit(0))
    job, deaths = ElasticJob(STORE, SIZE - 1, Sum()), torch.zeros(1)
    while not deaths.item():
        with job.attempt():
            dist.all_reduce(deaths.fill_(STORE.check(["dead"])))
        assert job.commit() and dist.get_world_size() == SIZE - 1
    job.close()


def found_without_a_rank(has_joined: bool) -> None:
    """The last rank dies once it has been chosen as a founder."""
    os.environ["WEFT_UNREACHABLE_TIMEOUT"] = "5"
    if ME == SIZE - 1:
        join = dist._reconfigure
        vars(dist)["_reconfigure"] = lambda *arguments, **options: (has_joined and join(*arguments, **options), os._exit(0))
    elif has_joined:
        join = dist._reconfigure
        vars(dist)["_reconfigure"] = lambda *arguments, **options: (time.sleep(1), join(*arguments, **options))[1]
    torch.nn.init.constant_((model := Sum()).terms[0], ME)
    job, firsts = ElasticJob(STORE, SIZE, model), torch.zeros(0)
    while len(firsts) != SIZE - 1:
        with job.attempt():
            dist.all_gather_into_tensor(found := torch.zeros(dist.get_world_size()), model.terms[0].detach().view(1))
        if job.commit():
            firsts = found
    assert len(firsts.unique()) == 1, "the weights differ"
    job.close()


def founder_that_never_joins() -> None:
    found_without_a_rank(has_joined=False)


def founder_that_dies_in_the_first_barrier() -> None:
    found_without_a_rank(has_joined=True)


def early_close() -> None:
    """Rank 0 closes where the others sum a count. The other rank of its host must be admitted again."""
    job, count = ElasticJob(STORE, SIZE, Sum()), torch.tensor([0])
    closes_early = dist.get_rank() == 0
    while count.item() != SIZE - 1 and not closes_early:
        with job.attempt():
            dist.all_reduce(count.fill_(1))
            assert count.item() == dist.get_world_size(), "wrong answer"
        job.commit()
    job.close()


def train_in_subgroups(leave: Callable[[ElasticJob], object]) -> None:
    """Rank 3 leaves a grid. Rank 1 learns that in its column, and rank 0 waits for rank 1 in their row."""
    def wrap(model: torch.nn.Module) -> DistributedDataParallel:
        rank, size = dist.get_rank(), dist.get_world_size()
        columns = [dist.new_group(list(range(first, size, 2))) for first in range(2)]
        rows = [dist.new_group(list(range(size))[first:first + 2]) for first in range(0, size, 2)]
        grid[:] = columns[rank % 2], rows[rank // 2]
        return DistributedDataParallel(model, init_sync=False)

    grid: list[dist.ProcessGroup] = []
    job = ElasticJob(STORE, SIZE, Sum(), wrap=wrap)
    lasting = dist.new_group([0, 1])
    has_lasting = dist.get_rank() < 2
    while job.step < 4:
        if job.step == 2 and dist.get_rank() == 3:
            leave(job)
            return
        with job.attempt():
            for group in grid:
                dist.all_reduce(torch.ones(1), group=group)
            if has_lasting:
                dist.all_reduce(total := torch.tensor([job.step]), group=lasting)
                assert total.item() == 2 * job.step, "wrong answer"
        job.commit()
    assert dist.get_world_size() == 3
    job.close()


def death_among_subgroups() -> None:
    train_in_subgroups(lambda _: os._exit(0))


def close_among_subgroups() -> None:
    train_in_subgroups(ElasticJob.close)


def close_among_messages_of_a_subgroup() -> None:
    """Only the subgroup fails, and in no collective."""
    def wrap(model: torch.nn.Module) -> DistributedDataParallel:
        ring[:] = [dist.new_group()]
        return DistributedDataParallel(model, init_sync=False)

    ring: list[dist.ProcessGroup] = []
    job = ElasticJob(STORE, SIZE, Sum(), wrap=wrap)
    while job.step < (2 if ME == SIZE - 1 else 4):
        with job.attempt():
            rank, size = dist.get_rank(), dist.get_world_size()
            received = dist.irecv(step := torch.tensor([-1]), (rank - 1) % size, ring[0])
            dist.send(torch.tensor([job.step]), (rank + 1) % size, ring[0])
            received.wait()
            assert step.item() == job.step, "wrong answer"
        job.commit()
    assert ME == SIZE - 1 or dist.get_world_size() == SIZE - 1
    job.close()


def renumbering_beside_a_save() -> None:
    from torch.distributed import checkpoint  # It is slow to load.

    class SlowWriter(checkpoint.FileSystemWriter):
        def write_data(self, *arguments: Any) -> Any:
            meet("writing", range(SIZE))
            has_recovered.wait()
            return super().write_data(*arguments)

    job = ElasticJob(STORE, SIZE, model := Sum())
    me, savers, has_recovered = dist.get_rank(), dist.new_group([1, 2]), threading.Event()
    if me in (1, 2):
        saved = checkpoint.async_save(model.state_dict(), storage_writer=SlowWriter(f"{sys.argv[2]}/saved"), process_group=savers)
    else:
        meet("writing", range(SIZE))
    while job.step < 4:
        step_with_a_death(job, *[ME] * (me == 0))
    has_recovered.set()
    if me in (1, 2):
        saved.result(SECONDS_OF_SILENCE)
    job.close()


def death_before_a_subgroups_first_call() -> None:
    """Rank 1 votes without ever having called on the group in which rank 0 waits for it."""
    job = ElasticJob(STORE, SIZE, Sum())
    first, second = dist.new_group([1, 3]), dist.new_group([0, 1])
    rank = dist.get_rank()
    while job.step < 2:
        with job.attempt():
            if rank in (1, 3) and dist.get_world_size() == SIZE:
                dist.barrier(first)
                if rank == 3:
                    os._exit(0)
                dist.barrier(first)
            if rank < 2:
                dist.barrier(second)
        job.commit()
    assert dist.get_world_size() == 3
    job.close()


def death_beside_a_background_thread() -> None:
    """The vote finds rank 0's thread in a call, and rank 1's before it."""
    job = ElasticJob(STORE, SIZE, Sum())
    rank, savers, has_recovered, sums = dist.get_rank(), dist.new_group([0, 1]), threading.Event(), []

    def save() -> None:
        if rank == 1:
            has_recovered.wait()
        for number in 1, 10:
            dist.all_reduce(total := torch.tensor([number]), group=savers)
            sums.append(total.item())

    saver = threading.Thread(target=save if rank < 2 else None, daemon=True)
    saver.start()
    while job.step < 4:
        step_with_a_death(job, *[ME] * (rank == 3))
    has_recovered.set()
    saver.join(SECONDS_OF_SILENCE)
    assert rank > 1 or sums == [2, 20], "wrong answer"
    job.close()


def train_in_pairs(dies: Callable[[ElasticJob, int], bool]) -> None:
    """New pairs are made as soon as a commit has changed the ranks."""
    job = ElasticJob(STORE, SIZE, Sum())
    rank, size = dist.get_rank(), 0
    while job.step < 4:
        if dies(job, rank):
            os._exit(0)
        if size != dist.get_world_size():
            size = dist.get_world_size()
            pair = [dist.new_group(list(range(size))[first:first + 2]) for first in range(0, size, 2)][dist.get_rank() // 2]
        with job.attempt():
            if size == dist.get_world_size():
                dist.barrier(pair)
        job.commit()
    job.close()


def new_subgroups_after_a_commit() -> None:
    train_in_pairs(lambda job, rank: job.step == 2 and rank == 2)


def death_as_subgroups_are_formed() -> None:
    def dies(job: ElasticJob, rank: int) -> bool:
        if rank == 1:
            vars(dist)["_reconfigure"] = lambda *_: os._exit(0)
        return job.step == 2 and rank == 4

    train_in_pairs(dies)


def subgroup_whose_ranks_are_renumbered() -> None:
    """It is used in attempts, and between them."""
    job = ElasticJob(STORE, SIZE, Sum())
    me, pair = dist.get_rank(), dist.new_group([2, 3])

    def check() -> None:
        if me >= 2:
            dist.broadcast(root := torch.tensor([me]), dist.get_world_size() - 2, pair)
            assert root.item() == 2 and dist.get_rank(pair) == me - 2, "wrong answer"

    while job.step < 4:
        with job.attempt():
            check()
            dist.barrier()
            if job.step == 2 and me == 0:
                os._exit(0)
        job.commit()
        check()
    job.close()


def call_between_steps_in_an_interrupted_subgroup() -> None:
    """Rank 0 waits in the pair for rank 1, which learns of the death first, and votes."""
    job = ElasticJob(STORE, SIZE, Sum())
    me, pair = dist.get_rank(), dist.new_group([0, 1])
    while job.step < 1:
        with job.attempt():
            if me == 2:
                os._exit(0)
            if me == 1 or dist.get_world_size() < SIZE:
                dist.barrier()
            dist.barrier(pair)
        job.commit()
        dist.barrier(pair)
    job.close()


def slow_callback_of_a_failed_attempt() -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    me, called_late = dist.get_rank(), threading.Event()

    def second(_: object) -> None:
        if me == 1 and not called_late.is_set():
            called_late.set()
            time.sleep(1.5)
        dist.all_reduce(torch.ones(7))

    dist.barrier()
    while job.step < 2:
        with job.attempt():
            if me == SIZE - 1:
                STORE.wait(["chained"])
                os._exit(0)
            other, chained = dist.barrier(async_op=True), dist.barrier(async_op=True).get_future().then(second)
            if me == 1:
                STORE.set("chained", "")
            other.wait()
            chained.wait()
        job.commit()
        time.sleep(2 * (job.step == 0))  # For a callback that has been left running.
    job.close()


def close_before_a_new_subgroup() -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    while job.step < 1 and ME != SIZE - 1:
        with job.attempt():
            dist.barrier(dist.new_group())
        job.commit()
    assert dist.get_world_size() == SIZE - (ME != SIZE - 1)
    job.close()


def close_beside_messages() -> None:
    """The others wait for the first rank's message, and so never meet the collective by which it closes."""
    job = ElasticJob(STORE, SIZE, Sum())
    is_first = dist.get_rank() == 0
    while job.step < 2 - is_first:
        with job.attempt():
            if job.step == 1 and dist.get_world_size() == SIZE:
                dist.recv(torch.ones(1), 0)
        job.commit()
    assert dist.get_world_size() == SIZE - (not is_first)
    job.close()


def close_beside_a_last_attempt_of_some() -> None:
    """They evaluate in a group of their own, and need nobody else."""
    job, total = ElasticJob(STORE, SIZE, Sum()), 0
    me, pair = dist.get_rank(), dist.new_group([0, 1])
    assert step_with_a_death(job)
    if me < 2:
        with job.attempt():
            for _ in range(30):
                time.sleep(0.05 * me)
                dist.barrier(pair)
                total += 1
        assert total == 30
    job.close()


def failed_functional_calls() -> None:
    """The first wait raises, so the second call's failure stays in PyTorch's registry for the next attempt."""
    job, tensors = ElasticJob(STORE, SIZE, Sum()), [torch.ones(1), torch.ones(1)]
    while job.step < 2:
        if job.step == 1 and ME == SIZE - 1:
            time.sleep(0.5)
            os._exit(0)
        with job.attempt():
            for each in tensors:
                torch.ops._c10d_functional.all_reduce_(each, "max", dist.group.WORLD.group_name)
            for each in tensors:
                torch.ops._c10d_functional.wait_tensor(each)
        job.commit()
    job.close()


def close_beside_an_admission() -> None:
    """The first rank closes after the very commit that has spread the newcomer's offer."""
    meet("started", range(SIZE))
    if ME == SIZE - 1:
        STORE.wait(["founded"])
    job = ElasticJob(STORE, SIZE - 1, Sum())
    STORE.set("founded", "")
    present = torch.zeros(SIZE)
    while present.tolist() != [0] + [1] * (SIZE - 1) and not (ME == 0 and job._offers):
        with job.attempt():
            dist.all_reduce(present.copy_(torch.eye(SIZE)[ME]))
        if not job.commit():
            present.zero_()
    job.close()


def different_calls() -> None:
    job = ElasticJob(STORE, SIZE, Sum())
    with pytest.raises(weft.MismatchError, match="float32"):
        with job.attempt():
            dist.all_reduce(torch.ones(1 + ME))
        job.commit()
    job.close()


if __name__ == "__main__":
    globals()[sys.argv[1]]()
