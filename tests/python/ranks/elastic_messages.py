"""Elastic jobs that lose a rank while messages of an earlier attempt are under way. The arguments are as for new_ranks.py."""
import os
import signal
import sys
import time

import torch
import torch.distributed as dist

from elastic_gradients import SECONDS_OF_SILENCE, Sum, step_with_a_death
from new_ranks import SIZE, STORE, meet
from weft.torch_backend.elastic import ElasticJob


def wait_for_a_message_of_the_last_attempt(by_future: bool = False, by_polling: bool = False) -> None:
    """Its receiver learns of the death first, and votes."""
    job = ElasticJob(STORE, SIZE, Sum())
    me, pair = dist.get_rank(), dist.new_group([0, 1])
    with job.attempt():
        sent = dist.isend(torch.ones(1), 1, pair) if me == 0 else None
        sent = sent.get_future() if sent and by_future else sent
    assert job.commit()
    meet("committed", range(SIZE))
    signal.alarm((by_future or by_polling) * SECONDS_OF_SILENCE // 2)
    if me == 2:
        os._exit(0)
    with job.attempt():
        while by_polling and sent and not sent.is_completed():
            time.sleep(0.01)
        sent.wait() if sent else dist.barrier()
    assert not job.commit() and step_with_a_death(job)
    job.close()


def wait_for_a_future_of_the_last_attempt() -> None:
    wait_for_a_message_of_the_last_attempt(by_future=True)


def poll_for_a_message_of_the_last_attempt() -> None:
    wait_for_a_message_of_the_last_attempt(by_polling=True)


def death_beside_a_receive_that_was_posted_ahead() -> None:
    """The attempt that fails polls it, and has waited for another message of that group."""
    job = ElasticJob(STORE, SIZE, Sum())
    me, pair, notice = dist.get_rank(), dist.new_group([0, 1]), torch.zeros(1)
    with job.attempt():
        other = dist.isend(torch.ones(1), 1, pair) if me == 0 else dist.irecv(torch.ones(1), 0, pair) if me == 1 else None
        posted = dist.irecv(notice, 1, pair) if me == 0 else None
    assert job.commit()
    with job.attempt():
        assert not other or other.wait()
        assert not posted or not posted.is_completed()
        meet("asked", range(SIZE))
        if me == 2:
            os._exit(0)
        dist.barrier()
    assert not job.commit()
    with job.attempt():
        posted.wait() if posted else dist.send(notice.fill_(1), 0, pair)
    assert job.commit() and notice.item() == 1
    job.close()


if __name__ == "__main__":
    globals()[sys.argv[1]]()
