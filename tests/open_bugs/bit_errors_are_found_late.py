"""Promised: data leaves a link that loses 2% within 20 ms of the fault.

Simulated: at 25 Gb/s, bit errors take 2% of full packets and spare small ones. Seeds are tried until one shows it.
In the control, the link loses packets of all sizes."""
import sys

from scenario import require, result_of


def in_use_for_ms(seed: int, by_size: str) -> float:
    fault, = result_of(f"""
        seed = {seed}
        fabric = {{leaves = 3, spines = 7, hosts_per_leaf = 6, link_rate = '25Gbps'}}
        job = [{{kind = 'allreduce', algorithm = 'ring', placement = 'random', size = '60MiB'}}]
        fault = [{{kind = 'loss', link = 'leaf2>spine5', share = 0.02, by_size = {by_size}, at = '2ms'}}]""")["faults"]
    return fault["last_packet_s"] * 1e3 - 2


for seed in range(20, 120):
    if (tested := in_use_for_ms(seed, "true")) > 20:
        control = in_use_for_ms(seed, "false")
        print(f"seed {seed}: in use for {tested:.1f} ms; control: {control:.1f} ms")
        require(control <= 20, "the control failed")
        sys.exit(1)
