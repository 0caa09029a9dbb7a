"""While 8,192 ranks are present on a host, its ledger has no place for another. If that one leaves and the daemon
restarts, its peer waits out the timeout.

The control has half as many ranks present."""
import os, sys, time
import numpy as np
import wlib

wlib.load(sys.argv[1])


def outcome(crowds):
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
        others = [fabric.client(1) for _ in range(crowds)]
        present = [client.join(os.urandom(16), 0, [1], 1800) for client in others for _ in range(4096)]
        key, clients = os.urandom(16), [fabric.client(host) for host in range(2)]
        stayer, _ = [client.join(key, rank, [0, 1], 1800) for rank, client in enumerate(clients)]
        clients[1].close()
        time.sleep(0.5)
        fabric.fault("kill", "host1")
        while fabric.pid("host1"):
            time.sleep(0.05)
        fabric.fault("heal")
        result = stayer.receive(np.zeros(1, np.int32), 1).wait(8)
        print(f"with {len(present)} other ranks present: {result}")
        return result


sys.exit(2 if outcome(1) != "PEER_LOST" else int(outcome(2) == "PENDING"))
