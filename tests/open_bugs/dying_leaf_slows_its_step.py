"""Promised: a step stays within 1.3 times its ideal, also when a leaf dies.

Simulated: a leaf of one of two planes dies during a short all-reduce. The control is the next step."""
import sys

from scenario import errors_of, require, result_of

result = result_of("""
fabric = {planes = 2, leaves = 8, spines = 4, hosts_per_leaf = 2, link_rate = "100Gbps"}
job = [{kind = "allreduce", algorithm = "auto", size = "16MiB", steps = 2}]
fault = [{kind = "kill", node = "leaf3", at = "1ms"}]
""", "--seed", 1)
require(not errors_of(result), "a step failed")
tested, control = (step["seconds"] / step["ideal_s"] for step in result["jobs"][0]["steps"])
print(f"slowdown: {tested:.2f}; control: {control:.2f}")
require(control <= 1.3, "the control failed")
sys.exit(tested > 1.3)
