"""host0's cable drops large packets. Exit 1 if the timeout names only host1, whose cable did so a while ago and has healed.
In the control host1's cable has always been sound."""
import os, sys, time
import numpy as np, wlib
wlib.load(sys.argv[1])
def names_host1(had_fault):
    with wlib.Fabric(sys.argv[1], 3, 2, 1, "40Mbps") as fabric:
        clients = [fabric.client(host) for host in range(3)]
        def run():
            key = os.urandom(16); groups = [client.join(key, host, [0, 1, 2], 3) for host, client in enumerate(clients)]
            wlib.wait_all([group.barrier() for group in groups])
            requests = [group.allreduce(array := np.ones(300_000, np.int64), array, 0, 1) for group in groups]
            wlib.wait_all(requests); return requests[0].msg
        if had_fault: fabric.fault("blackhole", "leaf1>host1", "--over", "1000B"); run(); fabric.fault("heal"); time.sleep(6)
        fabric.fault("blackhole", "host0>leaf0", "--over", "1000B"); message = run(); print(message); [client.close() for client in clients]
        return "host1 has a cable that drops data" in message
if names_host1(False): sys.exit(2)
sys.exit(int(names_host1(True)))
