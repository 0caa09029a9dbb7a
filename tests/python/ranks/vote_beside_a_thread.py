"""An elastic job loses rank 2 while rank 0's attempt waits for rank 1 in a subgroup. The arguments are as for new_ranks.py."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Callable

import torch
import torch.distributed as dist

from new_ranks import FOLDER, ME, SIZE, STORE, meet
from weft.torch_backend.elastic import ElasticJob


def lose_a_rank(run: Callable[[Callable[[], object]], object], timeout: timedelta) -> None:
    """Rank 1 would make its call after the sum that fails. Rank 0 leaves the reason why its own has ended in a file."""
    meet("started", range(SIZE))
    job = ElasticJob(STORE, SIZE, torch.nn.Linear(1, 1))
    pair = dist.new_group([0, 1], timeout=timeout)

    def call() -> None:
        try:
            dist.all_reduce(torch.ones(1), group=pair)
        except RuntimeError as error:
            (FOLDER / "reason").write_text(str(error))
            raise

    with job.attempt():
        meet("attempting", range(SIZE))
        if ME == 0:
            run(call)
        elif ME == 2:
            os._exit(0)
        dist.all_reduce(torch.ones(1))
    assert not job.commit()
    job.close()


def in_own_thread() -> None:
    lose_a_rank(lambda call: call(), timedelta(minutes=30))


def in_another_thread() -> None:
    lose_a_rank(lambda call: ThreadPoolExecutor().submit(call).result(), timedelta(seconds=10))


if __name__ == "__main__":
    globals()[sys.argv[1]]()
