"""Elastic jobs of which some ranks close before the others. The arguments are as for new_ranks.py."""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Callable

import pytest
import torch
import torch.distributed as dist

import weft
from elastic_gradients import SECONDS_OF_SILENCE, Sum, step_with_a_death
from new_ranks import SIZE, STORE, meet
from weft.torch_backend.elastic import ElasticJob

LAST = SIZE - 1
LOOKS = 1.5  # Seconds in which each rank consults the store several times.


def start(store: dist.Store = STORE) -> tuple[ElasticJob, int]:
    job = ElasticJob(store, SIZE, Sum())
    assert step_with_a_death(job)
    return job, dist.get_rank()


def pass_slowly(group: dist.ProcessGroup | None, late: int, seconds: float = LOOKS, source: int | None = 1) -> None:
    """From rank 1 to rank 0."""
    time.sleep(seconds * (dist.get_rank() == late))
    if dist.get_rank() == 1:
        dist.send(torch.ones(1), 0, group)
    else:
        assert dist.recv(got := torch.zeros(1), source, group) == 1 and got.item() == 1


def last_attempt_of_two(job: ElasticJob, work: Callable[[], object]) -> None:
    """It does not need the others, which close."""
    if dist.get_rank() < 2:
        has_finished = False
        with job.attempt():
            work()
            has_finished = True
        assert has_finished, "the block was ended"
    job.close()


def messages_in_groups_of_all() -> None:
    def work() -> None:
        for group in None, lasting, dist.new_group():
            pass_slowly(group, late=0)
            pass_slowly(group, late=1)

    job, _ = start()
    lasting = dist.new_group()
    last_attempt_of_two(job, work)


def receive_from_any_rank_that_works() -> None:
    last_attempt_of_two(start()[0], lambda: pass_slowly(None, 1, SECONDS_OF_SILENCE + LOOKS, source=None))


def receive_that_is_never_needed() -> None:
    last_attempt_of_two(start()[0], lambda: (dist.irecv(torch.ones(1), LAST), pass_slowly(None, late=1)))


def wait_that_was_served_before_the_close() -> None:
    def work() -> None:
        dist.recv(torch.ones(1), LAST)
        pass_slowly(None, late=1)

    job, me = start()
    for peer in range(2 * (me == LAST)):
        time.sleep(LOOKS)
        dist.send(torch.ones(1), peer)
    last_attempt_of_two(job, work)


def more_attempts_than_the_closer() -> None:
    """Two ranks have evaluated once already, and the last step is slow."""
    job, me = start()
    pair = dist.new_group([0, 1])
    if me < 2:
        with job.attempt():
            dist.barrier(pair)
    time.sleep(LOOKS * (me == LAST))
    assert step_with_a_death(job)
    last_attempt_of_two(job, lambda: pass_slowly(pair, late=1))


def step_that_needs_the_closer(work: Callable[[int], object], job: ElasticJob, me: int) -> None:
    while job.step < 2 and me != LAST:
        with job.attempt():
            if dist.get_world_size() == SIZE:
                work(me)
        job.commit()
    assert dist.get_world_size() == SIZE - (me != LAST)
    job.close()


def receive_in_a_chain(me: int) -> None:
    dist.recv(torch.ones(1), me + 1)


def chain_of_receives() -> None:
    step_that_needs_the_closer(receive_in_a_chain, *start())


def chain_of_receives_with_a_long_limit() -> None:
    step_that_needs_the_closer(lambda me: dist.irecv(torch.ones(1), me + 1).wait(timedelta(days=1)), *start())


def new_subgroup_of_another_thread() -> None:
    step_that_needs_the_closer(lambda _: ThreadPoolExecutor().submit(dist.barrier, dist.new_group()).result(), *start())


def closer_that_has_made_an_attempt_of_its_own() -> None:
    job, me = start()
    if me == LAST:
        with job.attempt():
            pass
    signal.alarm(SECONDS_OF_SILENCE // 2)
    step_that_needs_the_closer(receive_in_a_chain, job, me)


def chain_of_sends() -> None:
    step_that_needs_the_closer(lambda me: dist.send(torch.ones(1), me + 1), *start())


def receive_from_any_rank_while_all_wait() -> None:
    step_that_needs_the_closer(lambda me: dist.recv(torch.ones(1), 0 if me else None), *start())


def new_subgroup_of_some() -> None:
    def work(_: int) -> None:
        for group in dist.new_group([1, LAST]), dist.new_group([0, 1]):
            if dist.get_rank(group) >= 0:
                dist.barrier(group)

    step_that_needs_the_closer(work, *start())


def last_attempt_that_needs_the_closer() -> None:
    job, me = start()
    if me == LAST:
        return job.close()
    with job.attempt():
        receive_in_a_chain(me)
    with pytest.raises(weft.AbortedError, match="cut short"):
        job.close()
    assert not dist.is_initialized()


def last_attempt_beside_a_death() -> None:
    job, me = start()
    with job.attempt():
        meet("trained", range(SIZE))
        if me == LAST:
            os._exit(0)
        dist.barrier(async_op=True)
    with pytest.raises(weft.AbortedError, match="cut short"):
        job.close()


def commit_after_two_attempts() -> None:
    """Only a subgroup has failed, and only the first attempt has called on it."""
    job, me = start()
    group = dist.new_group()
    with job.attempt():
        group.abort() if me == 0 else dist.barrier(group)
    with job.attempt():
        pass
    assert not job.commit()
    assert step_with_a_death(job)
    job.close()


def lost_store() -> None:
    server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    job, me = start(dist.TCPStore("127.0.0.1", int(meet("ports", range(SIZE), str(server.port))[0])))
    del server
    meet("lost", range(SIZE))
    signal.alarm(SECONDS_OF_SILENCE // 2)
    step_that_needs_the_closer(receive_in_a_chain, job, me)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
