"""GRO merges a flow's packets under one time of arrival, so each path should arrive as a flow of its own.

This reads the headers of the data that reaches a host over two spines of kernel switches. Needs root."""
import os
import subprocess
import sys

import numpy as np
from starving import link_episodes as tools

SPINES = 2
READER = """
import socket
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x86DD))
tap.settimeout(10)
flows = []
while len(flows) < 300:
    packet = tap.recv(1000)
    if len(packet) == 1000:
        flows.append((packet[1] & 15, packet[2:4], packet[8:44]))  # The flow label, addresses and ports.
print(max(map(flows.count, flows)) / len(flows))  # A few are probes, which have other sources.
"""

if os.geteuid() != 0:
    sys.exit(2)
with tools.Hall(sys.argv[1], 2, SPINES, 1, "1Gbps") as fabric:
    groups = fabric.group([0, 1], 10)
    tensors = [group.client.alloc(1_000_000, np.int32) for group in groups]
    with tools.repeating(lambda: tools.is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors)])):
        share = float(subprocess.check_output([*fabric.inside("host1"), sys.executable, "-c", READER], timeout=30))
print(f"one flow had {share:.0%} of what came by {SPINES} paths")
sys.exit(share > 0.8)
