"""A rank's peer waits out its timeout if the rank closes its client while the daemon is down and lives on,
or if 8,192 other ranks leave that host before the peer asks.

The control is a rank that only leaves its group while the daemon is down."""
import os, sys, time
import numpy as np
import wlib

wlib.load(sys.argv[1])


def outcome(fabric, way):
    key, clients = os.urandom(16), [fabric.client(host) for host in range(2)]
    stayer, leaver = [client.join(key, rank, [0, 1], 1800) for rank, client in enumerate(clients)]
    if way == "is forgotten":
        leaver.close()
        for _ in range(8192):
            clients[1].join(os.urandom(16), 0, [1], 1800).close()
    else:
        fabric.fault("kill", "host1")
        while fabric.pid("host1"):
            time.sleep(0.05)
        (clients[1] if way == "disconnects" else leaver).close()
        fabric.fault("heal")
    result = stayer.receive(np.zeros(1, np.int32), 1).wait(5)
    print(f"a rank that {way}: {result}")
    return result


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, *others = [outcome(fabric, way) for way in ("leaves", "disconnects", "is forgotten")]
sys.exit(2 if control != "PEER_LOST" else int("PENDING" in others))
