"""Promised: congestion is not reported as a fault.

On kernel switches, foreign traffic keeps 25 ms in the data queue of leaf0>spine1, which drops nothing. A job makes all-reduces of 8 KB.
In the control they have 2 MB. Needs root."""
import os
import subprocess
import sys
import time

import numpy as np
from scenario import require
from starving import link_episodes as tools

FOREIGN = """
import socket, time
s = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
s.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, 104)
s.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, 0)
s.setsockopt(socket.SOL_SOCKET, 32, 300_000)  # SO_SNDBUFFORCE, which bounds the queue.
to = ("ff02::77", 26500, 0, socket.if_nametoindex("spine1"))
while True:
    try:
        s.sendto(bytes(1400), to)
    except OSError:
        time.sleep(0.001)
"""


def is_named(count: int) -> bool:
    with tools.Hall(sys.argv[1], 2, 2, 1, "0.1Gbps") as fabric:
        fabric.shell("leaf0", "tc class change dev spine1 parent 1: classid 1:1 htb rate 100mbit ceil 100mbit burst 20000 cburst 20000 quantum 4230")
        groups = fabric.group([0, 1], 20)
        tensors = [group.client.alloc(count, np.int32) for group in groups]

        def step() -> bool:
            time.sleep(0.005)
            return tools.is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors)])

        with tools.repeating(step):
            time.sleep(1)
            foreign = subprocess.Popen([*fabric.inside("leaf0"), sys.executable, "-c", FOREIGN])
            try:
                return bool(tools.until(lambda: "passes probes but no data" in fabric.cli("status").stdout, 10, 1))
            finally:
                foreign.kill()
                foreign.wait()


require(os.geteuid() == 0, "needs root")
require(not is_named(500_000), "the control failed")
sys.exit(is_named(2000))
