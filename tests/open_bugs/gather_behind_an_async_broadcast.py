"""PyTorch: a gather times out behind an asynchronous broadcast that advances, but that ends over a timeout later on other ranks than on its root,
if a call with a shorter timeout than the broadcast's is started meanwhile.

That call's timeout must run, so the gather's roll call is not held back, and the ranks meet in it at once. The root then waits for messages
that the others start only after their broadcast. In the control the call has the group's timeout.
"""
import torchjob
from torchjob import Job, say


def rank_main(rank, case):
    import datetime, torch, torch.distributed as dist
    dist.init_process_group("weft")
    group = dist.new_group(timeout=datetime.timedelta(seconds=3))
    dist.barrier()
    try:
        dist.broadcast(torch.ones(1_500_000), 0, group, async_op=True)
        gather = dist.gather(torch.ones(1), list(torch.ones(3, 1)) if rank == 0 else None, 0, group, async_op=True)
        dist.barrier(group, timeout=datetime.timedelta(seconds=2.5 if case == "shorter" else 3))
        gather.wait()
        say("well")
    except RuntimeError as error: say(repr(error))
    dist.barrier()


def outcome(fabric, case):
    job = Job(fabric, rank_main, [0, 1, 2], case); assert job.wait(60) == [0] * 3
    print(case, job.said(0)); return job.said(0)[0]


def judge(fabric):
    fabric.fault("degrade", "host2-leaf1", "--share", "0.05")
    assert outcome(fabric, "control") == "well"
    return "TimedOut" in outcome(fabric, "shorter")


torchjob.main(judge)
