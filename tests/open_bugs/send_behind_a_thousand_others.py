"""Two ranks each isend 3,000 tensors with a tag for each, and first receive the last. On one connection that send never starts.

The daemons are filled with clients, so that the tags get no further connection; 1,000 peers would do the same. The control leaves them room."""
import torchjob


def exchanges(rank, daemon):
    from datetime import timedelta
    import torch, weft
    import torch.distributed as dist
    dist.init_process_group("weft", timeout=timedelta(seconds=20)); others = []
    try:
        while daemon == "full": others.append(weft.connect())
    except weft.UnavailableError: pass
    try:
        for tag in range(3000): dist.isend(torch.ones(1), 1 - rank, tag=tag)
        dist.recv(torch.ones(1), 1 - rank, tag=2999); dist.barrier(); torchjob.say("ended well")
    except RuntimeError as error:
        torchjob.say("ended with", error)


def is_broken(fabric):
    outcomes = []
    for daemon in "empty", "full":
        job = torchjob.Job(fabric, exchanges, [0, 2], daemon)
        outcomes.append(job.until(0, "ended", 120).said(0)[0]); print(daemon, outcomes[-1]); job.stop()
    assert outcomes[0] == "ended well", "the control failed"
    return outcomes[1] != "ended well"


torchjob.main(is_broken)
