"""The timeout of an isend runs from its posting. Under Gloo it runs from wait(), so a send may be posted long before its receive.

The group's timeout is 2 s. The receiver comes after 5 s, and only then does the sender wait. The control is the same with Gloo."""
import torchjob


def sends_early(rank, backend):
    import time
    from datetime import timedelta
    import torch
    import torch.distributed as dist
    dist.init_process_group(backend)
    dist.barrier()
    dist.group.WORLD.set_timeout(timedelta(seconds=2))
    try:
        work = dist.isend(torch.ones(1), 1) if rank == 0 else None
        time.sleep(5)
        work.wait() if rank == 0 else dist.recv(torch.zeros(1), 0)
        torchjob.say("ended well")
    except RuntimeError as error:
        torchjob.say("ended with", error)
    time.sleep(2)


def is_broken(fabric):
    jobs = [torchjob.Job(fabric, sends_early, [0, 2], backend) for backend in ("gloo", "weft")]
    control, outcome = [job.until(0, "ended").said(0)[0] for job in jobs]
    print(f"Gloo {control}; Weft {outcome}")
    assert control == "ended well", "the control failed"
    return outcome != "ended well"


torchjob.main(is_broken)
