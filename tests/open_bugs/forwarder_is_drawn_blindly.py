"""Promised: an all-reduce completes as long as a way survives.

Simulated: of 16 hosts, 14 lack plane0. host1 then loses plane1, so that only host0 can forward for it. In the control, seven can."""
import sys

from parting import blackhole, errors_among
from scenario import require


def fails_if_plane0_ends_at(first: int, seed: int) -> bool:
    dead = [blackhole(f"host{host}-leaf{host // 4}", 0) for host in range(first, 16)]
    return bool(errors_among(16, [*dead, blackhole("host1-leaf4", 5)], seed=seed, timeout="10ms"))


failing = next((seed for seed in range(1, 13) if fails_if_plane0_ends_at(2, seed)), None)
require(not fails_if_plane0_ends_at(8, failing or 1), "the control failed")
sys.exit(failing is not None)
