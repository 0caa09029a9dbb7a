"""Promised: "Any transfer with a surviving path completes."

The only spine that is left loses 60% on one cable. Repeats back off, and a timeout of 2,000 round trips passes with no progress.
Simulated. The control loses 5%."""
import sys

from scenario import errors_of, require, result_of


def fails(share, seed):
    errors = errors_of(result_of(f'''seed = {seed}
fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = "100Gbps"}}
job = [{{kind = "allreduce", size = "256KiB", steps = 20, timeout = "20ms"}}]
fault = [{{kind = "blackhole", link = "leaf0-spine0"}}, {{kind = "loss", link = "leaf0-spine1", share = {share}}}]
''', "--threads", 1))
    print(f"a loss of {share}, seed {seed}:", errors or "OK")
    return bool(errors)


require(not any(fails(0.05, seed) for seed in range(4)), "the control failed")
sys.exit(any(fails(0.6, seed) for seed in range(20)))
