"""Lanes should cost a simulated step no more than a few hundredths. The control has one lane."""
import sys

from scenario import require, result_of, worst_slowdown


def slowdown(lanes: int) -> float:
    found: float = worst_slowdown(result_of(f"""seed = 57
job = [{{kind = "allreduce", placement = "random", size = "32MiB", steps = 1}}]
[fabric]
leaves = 16
spines = 4
hosts_per_leaf = 4
link_rate = "400Gbps"
link_delay_max = "2us"
host_jitter = "4us"
payload = "8896B"
lanes = {lanes}
""", "--threads", 1))
    print(f"{lanes} lanes: {found:.3f}")
    return found


one = slowdown(1)
require(one <= 1.3, "the control failed")
sys.exit(slowdown(2) > 1.05 * one)
