"""Promised: a host that is out for less than the timeout costs only time.

Broadcasts among six hosts have a timeout of 4 s. One rank is 3 s late, and from 2.8 s on another host's daemon is down for 2.4 s.
In the control nobody is late."""
import os
import sys
import time

import numpy as np

import wlib

HOSTS, LATE = range(6), 2


def outcomes_with(fabric: wlib.Fabric, is_anyone_late: bool) -> set[str]:
    ids = {root: os.urandom(16) for root in HOSTS[1:]}
    groups = {(root, host): clients[host].join(ids[root], host, HOSTS, 4) for root in ids for host in HOSTS}
    assert set(wlib.wait_all([each.barrier() for each in groups.values()])) == {"OK"}

    def start(hosts: set[int]) -> list:
        return [groups[root, host].broadcast(np.ones(50_000, np.int32), root) for root in ids for host in hosts]

    requests = start(set(HOSTS) - {LATE})
    time.sleep(2.8 * is_anyone_late)
    fabric.fault("kill", "host0", "--for", "2400ms")
    return set(wlib.wait_all(requests + start({LATE})))


wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 6, 2, 1) as fabric:
    clients = [fabric.client(host) for host in HOSTS]
    assert outcomes_with(fabric, False) == {"OK"}
    print(outcomes := outcomes_with(fabric, True))
sys.exit(outcomes != {"OK"})
