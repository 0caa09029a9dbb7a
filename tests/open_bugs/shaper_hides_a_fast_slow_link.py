"""Promised: a link that has slowed to a twenty-fifth of its rate is found.

On kernel switches, whose shapers pass a train of probes whole at 10 Gb/s. The control has 1 Gb/s. Needs root."""
import os
import sys

import numpy as np
from starving import link_episodes as tools


def is_found(rate: str) -> bool:
    with tools.Hall(sys.argv[1], 2, 2, 1, rate) as fabric:
        groups = fabric.group([0, 1], 10)
        tensors = [group.client.alloc(4_000_000, np.int32) for group in groups]
        with tools.repeating(lambda: tools.is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors)])):
            fabric.fault("degrade", "leaf0>spine1", "--share", 0.04, "--for", "11s")
            return bool(tools.until(fabric.verdicts, 10))


if os.geteuid() != 0 or not is_found("1Gbps"):
    sys.exit(2)
sys.exit(not is_found("10Gbps"))
