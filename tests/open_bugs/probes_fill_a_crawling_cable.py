"""Promised: a transfer stays within 1.3 times what its bytes need.

A broadcast to six hosts on four spines at 20 Mb/s, with jumbo packets, while the cable towards one has a twentieth of its rate.
In the control it has a quarter."""
import os
import sys
import time

import numpy as np

import wlib

SECONDS, BYTES_A_SECOND, HOSTS = 6, 20e6 / 8, range(6)


def slowdown_at(share: float) -> float:
    with wlib.Fabric(sys.argv[1], 2, 4, 3, "20Mbps") as fabric:
        group_id = os.urandom(16)
        groups = [fabric.client(host).join(group_id, host, HOSTS, 2) for host in HOSTS]
        fabric.fault("degrade", "leaf1>host5", "--share", share)
        began = time.monotonic()
        outcomes = wlib.wait_all([each.broadcast(np.ones(int(BYTES_A_SECOND * share * SECONDS), np.uint8), 0) for each in groups])
        assert outcomes == ["OK"] * len(HOSTS), outcomes
        return (time.monotonic() - began) / SECONDS


wlib.load(sys.argv[1])
control, tested = slowdown_at(0.25), slowdown_at(0.05)
print(f"slowdown: {tested:.2f}; control: {control:.2f}")
sys.exit(2 if control > 1.3 else int(tested > 1.3))
