"""PyTorch: an asynchronous collective that reads the output of the one before gets stale data, with success. NCCL's stream would order them.

The control waits between the two."""
import torchjob
from torchjob import Job, say
from wlib import Fabric


def rank_main(rank: int) -> None:
    import torch
    import torch.distributed as dist
    dist.init_process_group("weft")
    for waits in True, False:
        whole, part, gathered = torch.ones(1 << 20), torch.zeros(1 << 19), torch.zeros(1 << 20)
        first = dist.reduce_scatter_tensor(part, whole, async_op=True)
        if waits:
            first.wait()
        second = dist.all_gather_into_tensor(gathered, part, async_op=True)
        first.wait()
        second.wait()
        say("right" if (gathered == 2).all() else "stale")


def judge(fabric: Fabric) -> bool:
    job = Job(fabric, rank_main, [0, 1])
    assert job.wait(90) == [0, 0]
    control, tested = job.said(0)
    print(f"chained: {tested}; control: {control}")
    assert control == "right"
    return tested == "stale"


torchjob.main(judge)
