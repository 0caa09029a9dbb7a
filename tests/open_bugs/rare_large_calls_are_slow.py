"""A large all-reduce should cost about as much after a pause as in a loop.

The library gives back the pages of its copy and its workspace, and must fault them in again. That costs most in a VM
whose host takes free memory away, so it may pass elsewhere. Needs root."""
import os
import sys
import time

import numpy as np
from starving import link_episodes as tools

PAUSE_S = 8

if os.geteuid() != 0:
    sys.exit(2)
with tools.Hall(sys.argv[1], 2, 2, 1, "25Gbps", is_jumbo=True) as fabric:
    groups = fabric.group([0, 1], 60)
    tensors = [np.zeros(32 << 20, np.int32) + rank for rank in range(2)]

    def seconds() -> float:
        began = time.monotonic()
        assert tools.is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors, strict=True)])
        return time.monotonic() - began

    first = seconds()
    in_a_loop = sorted(seconds() for _ in range(5))[2]
    time.sleep(PAUSE_S)
    after_a_pause = seconds()
print(f"128 MiB took {first:.2f} s at first, {in_a_loop:.2f} s in a loop, and {after_a_pause:.2f} s after a pause")
sys.exit(max(first, after_a_pause) > 2 * in_a_loop)
