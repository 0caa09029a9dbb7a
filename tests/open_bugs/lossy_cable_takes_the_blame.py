"""A timeout names a host whose cable merely loses some packets, although another host is at fault.

In one case host0 skips a send that host1 waits for. In the other host0's cable drops all large packets. The controls have no loss.
See journal/f21-known-soak-seeds.md."""
import os, sys, time
import numpy as np
import wlib

library = wlib.load(sys.argv[1])
library.weft_group_set_timeout.argtypes = [wlib.P, wlib.D]


def ones(count=3000):
    return np.ones(count, np.int32)


def skip_a_send(fabric, second):
    return second.receive(ones(), 0)


def drop_large_packets(fabric, second):
    fabric.fault("blackhole", "host0>leaf0", "--over", "1000B")
    return second.allreduce(ones(), ones())


def names_host0(stall, is_lossy):
    with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=1, rate="40Mbps") as fabric:
        key = os.urandom(16)
        first, second = (fabric.client(host).join(key, host, [0, 1], 3) for host in range(2))
        wlib.wait_all([first.barrier(), second.barrier()])
        if is_lossy:
            fabric.fault("loss", "leaf1>host1", "--share", 0.1)
        if wlib.wait_all([first.send(ones(400_000), 1), second.receive(ones(400_000), 0)]) != ["OK", "OK"]:
            sys.exit(2)
        time.sleep(1)
        # Otherwise chance decides which host gives up first, and so speaks for all.
        library.weft_group_set_timeout(first.h, 2.4)
        requests = [stall(fabric, second), first.allreduce(ones(), ones())]
        print(wlib.wait_all(requests), requests[1].msg)
        return "(host0 has rank 0)" in requests[1].msg


STALLS = skip_a_send, drop_large_packets
if not all(names_host0(stall, is_lossy=False) for stall in STALLS):
    sys.exit(2)
sys.exit(int(not all([names_host0(stall, is_lossy=True) for stall in STALLS])))
