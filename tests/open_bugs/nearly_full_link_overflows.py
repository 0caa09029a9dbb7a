"""Promised: "Under steady load with up to 4 failed links ... no link stays above 100% for more than 2 ms."

Simulated: foreign traffic takes 95% of a cable whose buffer holds a quarter of a round trip. Each round of halving-doubling brings
senders that have not learnt of it, and probes and acknowledgements take half of what is left. In the control it takes 30%.
See journal/t7-a-link-that-foreign-traffic-fills.md."""
import sys
from concurrent.futures import ThreadPoolExecutor

from scenario import require, result_of

TEXT = """
fabric = {leaves = 8, spines = 4, hosts_per_leaf = 8, link_rate = "200Gbps", buffer = "160KiB", link_delay_max = "2us", host_jitter = "5us"}
job = [{name = "train", kind = "allreduce", algorithm = "halving-doubling", placement = "random", size = "40MiB"}]
fault = [{kind = "background", link = "leaf0-spine3", share = %s, at = "500us"}]
"""


def overload_ms(share, seed):
    return result_of(TEXT % share, "--seed", seed, "--threads", 1)["overload_ms"]


with ThreadPoolExecutor() as pool:
    control, *tested = pool.map(overload_ms, [0.3] + [0.95] * 7, range(15, 23))
print(f"overloads: {tested}; control: {control}")
require(control <= 2, "the control failed")
sys.exit(max(tested) > 2)
