"""A restarted daemon answers a client only after it has read all of that client's joins, by turns with every other's.
With very many groups that takes seconds, and a client with a shorter timeout calls the daemon frozen.

The control is a client with as many groups and a long timeout."""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import wlib

wlib.load(sys.argv[1])
CLIENTS = 64


def fill(client, timeout):
    return [client.join(os.urandom(16), 0, [0], 60 if left else timeout) for left in reversed(range(4096))]


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    clients = [fabric.client(0) for _ in range(CLIENTS)]
    with ThreadPoolExecutor(CLIENTS) as pool:
        hasty, patient, *others = pool.map(fill, clients, [1] + [60] * (CLIENTS - 1))
    old = fabric.pid("host0")
    fabric.fault("kill", "host0", "--for", "100ms")
    while fabric.pid("host0") in (None, old):
        time.sleep(0.01)
    requests = [groups[-1].allreduce(np.ones(1, np.int32), np.ones(1, np.int32)) for groups in (hasty, patient)]
    result, control = [request.wait(60) for request in requests]
    print(f"with a timeout of 1 s: {result}; of 60 s: {control}")
sys.exit(2 if control != "OK" else int(result != "OK"))
