"""Promised: an all-reduce completes as long as a way survives.

Simulated: the ports of host2 and host3 in plane1 are dead. host3's heals just as its port in plane0 dies. Two other hosts
reach both. In the control it has never been dead."""
import sys

from parting import blackhole, errors_among
from scenario import require

PARTING = [blackhole("host2-leaf6", 0), blackhole("host3-leaf3", 5)]


def fails(faults: list[str]) -> bool:
    return any(errors_among(4, faults, seed=seed) for seed in range(1, 5))


require(not fails(PARTING), "the control failed")
sys.exit(fails([*PARTING, blackhole("host3-leaf7", 1, 'until = "5ms"')]))
