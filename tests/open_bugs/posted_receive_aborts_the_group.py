"""A rank that leaves with a receive posted fails the messages between the ranks that stay.

In PyTorch that is an irecv which was polled or waited for, and never matched. The control posts none."""
import os, sys
import numpy as np
import wlib

wlib.load(sys.argv[1])


def outcome(fabric: wlib.Fabric, receives: int) -> list[str]:
    key = os.urandom(16)
    first, second, leaver = [fabric.client(0).join(key, rank, [0, 0, 0], 10) for rank in range(3)]
    posted = [leaver.receive(np.zeros(1), 0) for _ in range(receives)]
    wlib.wait_all([each.barrier() for each in (first, second, leaver)])
    leaver.close()
    wlib.wait_all(posted)
    result = wlib.wait_all([first.send(np.ones(1), 1), second.receive(np.zeros(1), 0)])
    print(f"with {receives} receives posted: {result}")
    return result


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, with_one = [outcome(fabric, receives) for receives in (0, 1)]
sys.exit(2 if control != ["OK", "OK"] else int(with_one != control))
