"""A float16 sum whose inputs and total all fit the type comes out infinite or NaN, with success.

Half of 64 hosts give 40,000 and half -40,000. By two levels, each row's sum travels as a float16. The control is a small tensor, whose
partial sums are wide. See journal/w30-sums-and-averages.md."""
import os
import sys

import numpy as np
import wlib

HOSTS = list(range(64))
wlib.load(sys.argv[1])


def is_right(groups: list[wlib.Group], count: int) -> bool:
    inputs = np.full((len(HOSTS), count), 40_000, np.float16)
    inputs[len(HOSTS) // 2:] *= -1
    outputs = np.ones_like(inputs)
    if set(wlib.wait_all([group.allreduce(inputs[rank], outputs[rank]) for rank, group in enumerate(groups)])) != {"OK"}:
        sys.exit(2)
    print(f"{count} elements, each of which should be 0: {np.unique(outputs)}")
    return not outputs.any()


with wlib.Fabric(sys.argv[1], 8, 2, 8, rate="10Mbps") as fabric:
    key = os.urandom(16)
    job = [fabric.client(host).join(key, host, HOSTS, 60) for host in HOSTS]
    sys.exit(int(not is_right(job, 1 << 18)) if is_right(job, 8) else 2)
