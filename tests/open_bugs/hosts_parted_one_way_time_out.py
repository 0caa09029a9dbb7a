"""Promised: a barrier completes as long as a way survives.

On kernel switches, five hosts and two planes. Links that fail in one direction leave no path from host3 to host1, while host1 still
reaches host3. The other three reach both. In the control the same cables fail both ways. Needs root."""
import os
import random
import sys

from scenario import require
from starving import link_episodes as tools

LINKS = ["leaf3>spine0", "spine1>leaf1", "leaf8>spine2", "spine3>leaf6"]


def fails(links: list[str]) -> bool:
    with tools.Hall(sys.argv[1], 5, 2, 1, "10Gbps", planes=2) as fabric:
        rng = random.Random(1)
        ranks = [rank for _ in range(4) for rank in fabric.group(rng.sample(range(5), 5), 4)]
        require(tools.is_ok([rank.barrier() for rank in ranks]), "a barrier failed before any fault")
        for link in links:
            fabric.fault("blackhole", link)
        is_ok = tools.is_ok(requests := [rank.barrier() for rank in ranks])
        print(links, str(tools.errors(requests))[:300])
        fabric.fault("heal")
        return not is_ok


require(os.geteuid() == 0, "needs root")
require(not fails([link.replace(">", "-") for link in LINKS]), "the control failed")
sys.exit(fails(LINKS))
