"""A rank aborts its group and disconnects, and no daemon passes the abort on. The group does not fail, and the reason is lost.

Its daemon is down for 7 s of a timeout of 20, which is longer than disconnecting waits. Control: it is down for 1 s.
"""
import os, sys, time
import numpy as np, wlib

library = wlib.load(sys.argv[1])


def is_told(fabric, outage):
    key, clients = os.urandom(16), [fabric.client(host) for host in range(3)]
    ranks = [client.join(key, rank, [0, 1, 2], 20) for rank, client in enumerate(clients)]
    if wlib.wait_all([rank.barrier() for rank in ranks]) != ["OK"] * 3:
        sys.exit(2)
    fabric.fault("kill", "host2", "--for", f"{outage}s")
    time.sleep(0.3)
    library.weft_group_abort(ranks[2].h, b"the loss is NaN")
    clients[2].close()
    time.sleep(4)
    message = wlib.wait_all([ranks[0].send(np.zeros(4, np.int32), 1), ranks[1].receive(np.zeros(4, np.int32), 0)])
    try:
        barrier = ranks[0].barrier()
        later = f"{barrier.wait()}: {barrier.msg}"
    except wlib.Err as error:
        later = str(error)
    print(f"down for {outage} s: a message between the others {message}; a barrier {later}")
    return message == ["ABORTED"] * 2 and "NaN" in later


with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=1) as fabric:
    if not is_told(fabric, 1):
        sys.exit(2)
    sys.exit(int(not is_told(fabric, 7)))
