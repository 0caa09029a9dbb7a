"""A rank's peer waits out its timeout if the rank's user forms 65,536 more groups on that host before the peer asks.

The control is a rank after which none is formed."""
import os, sys
import numpy as np
import wlib

wlib.load(sys.argv[1])


def outcome(fabric, later_groups):
    key, clients = os.urandom(16), [fabric.client(host) for host in range(2)]
    stayer, leaver = [client.join(key, rank, [0, 1], 1800) for rank, client in enumerate(clients)]
    leaver.close()
    for _ in range(later_groups):
        clients[1].join(os.urandom(16), 0, [1], 1800).close()
    result = stayer.receive(np.zeros(1, np.int32), 1).wait(5)
    print(f"after {later_groups} groups: {result}")
    return result


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, forgotten = [outcome(fabric, later_groups) for later_groups in (0, 1 << 16)]
sys.exit(2 if control != "PEER_LOST" else int(forgotten == "PENDING"))
