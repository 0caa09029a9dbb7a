"""A tenant's receives time out because they hold all of its share on a host, and its sends come after a barrier within that host.

Broken: P27, "a timeout means no progress". The barrier's ranks have made their call, and every link is sound.

A tenant may have 2,048 operations under way on a host, and more only if another host has them too. The barrier waits for a receive to end.
The control has half as many receives. Needs root, to act as another user.
"""
import os, sys, time
import numpy as np
import wlib

TENANT, CLIENTS, TIMEOUT = 2001, 3, 8


def connect(fabric):
    os.seteuid(TENANT)
    try:
        return [fabric.client(host) for host in (0, 1)]
    finally:
        os.seteuid(0)


def form(clients, hosts):
    group_id = os.urandom(8) + bytes(8)
    return [client.join(group_id, rank, hosts, TIMEOUT) for rank, client in enumerate(clients)]


def all_arrive(fabric, count):
    clients = [connect(fabric) for _ in range(CLIENTS)]
    pair = form([clients[0][0], clients[1][0]], [0, 0])
    others = [form(clients[number % CLIENTS], [0, 1]) for number in range(count)]
    posted = time.monotonic()
    receives = [first.receive(np.zeros(1, np.int64), 1) for first, _ in others]
    time.sleep(2)  # For the daemon to start them.
    wlib.wait_all([rank.barrier() for rank in pair])
    if time.monotonic() - posted > TIMEOUT * 3 / 4 and receives[0].wait() == "TIMED_OUT":
        print(f"beside {count} receives, the barrier ended only when they timed out")
        return False
    sends = [second.send(np.ones(1, np.int64), 0) for _, second in others]
    if set(wlib.wait_all(sends + receives)) != {"OK"}:
        sys.exit(2)
    return True


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
    os.chmod(fabric.root, 0o755)
    if not all_arrive(fabric, 1050):
        sys.exit(2)
    sys.exit(int(not all_arrive(fabric, 2100)))
