"""A tenant whose hosts each begin more groups' operations than its share holds, in different orders, times out.

Broken: P27, "a timeout means no progress". Every rank has made its call, and every link is sound.

A tenant may have 2,048 operations under way on a host. Each host fills that with some that the other has put off.
The control makes the same calls in the same order on both hosts. Needs root, to act as another user.
"""
import collections, os, sys, time
import wlib

TENANT, CLIENTS, GROUPS_EACH, TIMEOUT = 2001, 6, 700, 8


def form(fabric):
    os.seteuid(TENANT)
    clients = [[fabric.client(host) for _ in range(CLIENTS)] for host in (0, 1)]
    os.seteuid(0)
    ranks = [], []
    for number in range(CLIENTS * GROUPS_EACH):
        group_id = os.urandom(8) + bytes(8)
        for host in 0, 1:
            ranks[host].append(clients[host][number // GROUPS_EACH].join(group_id, host, [0, 1], TIMEOUT))
    for start in range(0, len(ranks[0]), 100):
        if set(wlib.wait_all([each.barrier() for host in ranks for each in host[start:start + 100]])) != {"OK"}:
            sys.exit(2)
    return ranks


def all_succeed(what, first, second):
    requests = []
    for start in range(0, len(first), GROUPS_EACH):
        if start == len(first) // 2:
            time.sleep(2)  # For the daemons to read all so far.
        requests += [each.barrier() for ranks in (first, second) for each in ranks[start:start + GROUPS_EACH]]
    outcomes = collections.Counter(wlib.wait_all(requests))
    print(what, dict(outcomes))
    return set(outcomes) == {"OK"}


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
    os.chmod(fabric.root, 0o755)
    first, second = form(fabric)
    if not all_succeed("in one order:", first, second):
        sys.exit(2)
    sys.exit(int(not all_succeed("in opposite orders:", first, second[::-1])))
