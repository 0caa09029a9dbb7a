"""Each process group of PyTorch is a client of the daemon, which serves 256. So eight ranks on a host get only 32 groups.

To be cheap, one rank makes as many groups as eight ranks with 40 each would. The control is that it can make 100."""
import torchjob


def makes_groups(rank):
    import torch
    import torch.distributed as dist
    dist.init_process_group("weft")
    groups = []
    try:
        while len(groups) < 8 * 40:
            groups.append(dist.new_group([0]))
            dist.all_reduce(torch.ones(1), group=groups[-1])
    finally:
        torchjob.say("made", len(groups))


def is_broken(fabric):
    made = int(torchjob.Job(fabric, makes_groups, [0]).until(0, "made", 100).said(0)[0].split()[1])
    print(f"made {made} groups")
    assert made >= 100, "the control failed"
    return made < 8 * 40


torchjob.main(is_broken)
