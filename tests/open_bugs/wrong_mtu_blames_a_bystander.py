"""Where a host's cable drops only large packets, a timeout can name a sound host that merely waits.

The control is a cable that drops all."""
import os, sys
import numpy as np
import wlib

RING = 1
library = wlib.load(sys.argv[1])
library.weft_group_set_timeout.argtypes = [wlib.P, wlib.D]


def error_with(*options):
    with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=1) as fabric:
        key = os.urandom(16)
        ranks = [fabric.client(host).join(key, host, [0, 1, 2], 5) for host in range(3)]
        wlib.wait_all([rank.barrier() for rank in ranks])
        fabric.fault("blackhole", "leaf2>host2", *options)
        # Otherwise chance decides which host gives up first, and so speaks for all.
        library.weft_group_set_timeout(ranks[1].h, 4.0)
        sums = [rank.allreduce(np.ones(3000, np.int32), np.zeros(3000, np.int32), alg=RING) for rank in ranks]
        print(sums[1].wait(), sums[1].msg)
        return sums[1].msg


control, with_wrong_mtu = error_with(), error_with("--over", "1000B")
sys.exit(2 if "host2" not in control else int("host2" not in with_wrong_mtu))
