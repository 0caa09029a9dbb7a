"""A group times out because its tenant's other groups, with one operation each, hold all of that tenant's share on one host.

Broken: P27, "a timeout means no progress". Both ranks have made their call, and every link is sound.

A tenant may have 2,048 operations under way on a host. The next waits for one to end, and its peers are not told why.
Here the others are receives whose senders are late, well within their own timeout. The control has half as many.
Needs root, to act as another user.
"""
import os, sys, time
import numpy as np
import wlib

TENANT, CLIENTS, SHORT, LONG = 2001, 3, 3, 120


def connect(fabric):
    os.seteuid(TENANT)
    try:
        return [fabric.client(host) for host in (0, 1)]
    finally:
        os.seteuid(0)


def form(clients, timeout):
    group_id = os.urandom(8) + bytes(8)
    return [client.join(group_id, rank, [0, 1], timeout) for rank, client in enumerate(clients)]


def barrier_beside(fabric, count):
    pair = form(connect(fabric), SHORT)
    if wlib.wait_all([rank.barrier() for rank in pair]) != ["OK", "OK"]:
        sys.exit(2)
    clients = [connect(fabric) for _ in range(CLIENTS)]
    others = [form(clients[number % CLIENTS], LONG) for number in range(count)]
    receives = [first.receive(np.zeros(1, np.int64), 1) for first, _ in others]
    time.sleep(2)  # For the daemon to start them.
    barriers = [rank.barrier() for rank in pair]
    outcomes = wlib.wait_all(barriers, 5 * SHORT)
    print(f"beside {count} receives:", *outcomes, barriers[1].msg)
    sends = [second.send(np.ones(1, np.int64), 0) for _, second in others]
    if set(wlib.wait_all(sends + receives)) != {"OK"}:
        sys.exit(2)
    return outcomes


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
    os.chmod(fabric.root, 0o755)
    if barrier_beside(fabric, 1050) != ["OK", "OK"]:
        sys.exit(2)
    sys.exit(int("TIMED_OUT" in barrier_beside(fabric, 2100)))
