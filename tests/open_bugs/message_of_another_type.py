"""Types that Weft moves as bytes are compared by their size alone in a message, so -1 as int8 is received as 255 in uint8.

Gloo does the same for all types. The control is that float32 against int32 is a MismatchError."""
import torchjob


def exchanges(rank, *types):
    import torch
    import torch.distributed as dist
    dist.init_process_group("weft")
    tensor = torch.full([1], -1).to(getattr(torch, types[rank]))
    try:
        dist.recv(tensor.zero_(), 0) if rank else dist.send(tensor, 1)
        torchjob.say("ended with", tensor.item())
    except RuntimeError as error:
        torchjob.say("ended with", type(error).__name__)


def is_broken(fabric):
    jobs = [torchjob.Job(fabric, exchanges, [0, 2], *types) for types in [("float32", "int32"), ("int8", "uint8")]]
    control, outcome = [job.until(1, "ended").said(1)[0] for job in jobs]
    print(f"the control {control}; int8 into uint8 {outcome}")
    assert "MismatchError" in control, "the control failed"
    return "MismatchError" not in outcome


torchjob.main(is_broken)
