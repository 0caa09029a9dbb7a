"""Three ranks that multiprocessing starts by the method that the first argument names.

Rank 2 ends as the second says, and never destroys its group. The ranks' sockets follow.
"""
import multiprocessing
import os
import sys
import threading
import time

import pytest
import torch
import torch.distributed as dist

import weft

METHOD, ENDING, *SOCKETS = sys.argv[1:]


def reduce_later():
    threading.main_thread().join()
    dist.reduce(torch.ones(1), 0, async_op=True)


def run(rank, formed, gone):
    os.environ["WEFT_SOCKET"] = SOCKETS[rank]
    dist.init_process_group("weft", rank=rank, world_size=3)
    dist.barrier()
    formed.wait()  # An abort would fail a barrier that another rank is still in.
    if ENDING == "raises":
        if rank == 2:
            raise KeyError("on purpose")
        with pytest.raises(weft.AbortedError, match="on purpose"):
            dist.barrier()
    elif rank == 2:
        threading.Thread(target=reduce_later).start()
    else:
        time.sleep(0.5)
        dist.reduce(total := torch.ones(1), 0)
        assert rank != 0 or total.item() == 3
        gone.wait()
        time.sleep(0.5)  # For the news of a death to spread.
        dist.send(total, 1) if rank == 0 else dist.recv(total, 0)


def main():
    context = multiprocessing.get_context(METHOD)
    formed, gone = context.Barrier(3), context.Event()
    ranks = [context.Process(target=run, args=(rank, formed, gone)) for rank in range(3)]
    for rank in ranks:
        rank.start()
    for rank in reversed(ranks):
        rank.join()
        gone.set()
    assert [rank.exitcode for rank in ranks] == [0, 0, int(ENDING == "raises")]


if __name__ == "__main__" and ENDING == "returns in a retry":
    try:
        raise LookupError("the parent's, which a forked child is still handling when it ends")
    except LookupError:
        main()
elif __name__ == "__main__":
    main()
