"""PyTorch: under TORCH_DISTRIBUTED_DEBUG=DETAIL, which should compare shapes, a 2x3 tensor is added to a 3x2.

In the control the numbers of elements differ too."""
import torchjob
from torchjob import Job, say
from wlib import Fabric


def rank_main(rank: int) -> None:
    import torch
    import torch.distributed as dist
    dist.init_process_group("weft")
    for shape in (3, 2), (3, 3):
        try:
            dist.all_reduce(torch.ones(shape if rank else (2, 3)))
            say("added")
        except RuntimeError:
            say("refused")


def judge(fabric: Fabric) -> bool:
    job = Job(fabric, rank_main, [0, 1], TORCH_DISTRIBUTED_DEBUG="DETAIL")
    assert job.wait(90) == [0, 0]
    tested, control = job.said(0)
    print(f"2x3 and 3x2: {tested}; control: {control}")
    assert control == "refused"
    return tested == "added"


torchjob.main(judge)
