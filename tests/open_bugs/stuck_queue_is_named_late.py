"""Promised: `weft drain` refuses the last working path.

On kernel switches, leaf0>spine1 drops the data class. A job makes one all-reduce of 80 KB a second, and after 8 s the other spine
is drained. In the control it makes one each 10 ms. Needs root."""
import os
import sys
import time

import numpy as np
from scenario import require
from starving import link_episodes as tools

DROPS_THE_DATA_CLASS = "5,40 0 0 14,84 0 0 4032,21 0 1 1664,6 0 0 2,6 0 0 4294967295"  # Classic BPF, on IPv6's traffic class.


def is_drained(pause: float) -> bool:
    with tools.Hall(sys.argv[1], 2, 2, 1, "1Gbps") as fabric:
        groups = fabric.group([0, 1], 10)
        tensors = [group.client.alloc(20_000, np.int32) for group in groups]

        def work(seconds: float) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                require(tools.is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors)]), "a sum failed")
                time.sleep(pause)

        work(2)
        with fabric.filtered([("leaf0", "spine1")], DROPS_THE_DATA_CLASS):
            work(8)
            drain = fabric.cli("drain", "spine0")
        print(f"a pause of {pause} s: {drain.stdout}{drain.stderr}")
        return drain.returncode == 0


require(os.geteuid() == 0, "needs root")
require(not is_drained(0.01), "the control failed")
sys.exit(is_drained(1))
