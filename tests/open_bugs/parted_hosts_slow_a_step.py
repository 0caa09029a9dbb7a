"""Promised: a step stays within 1.3 times its ideal, also when ports have failed.

Simulated: of five hosts on two planes, two have lost one port and two the other, so only the last reaches all.
In the control, only one host has lost a port."""
import sys

from scenario import errors_of, require, result_of, worst_slowdown


def slowdown_without(*cables: str) -> float:
    result = result_of("""
fabric = {planes = 2, leaves = 5, spines = 2, hosts_per_leaf = 1, link_rate = "100Gbps"}
job = [{kind = "allreduce", algorithm = "auto", size = "64MiB", start = "5ms"}]
""" + "".join(f'[[fault]]\nkind = "down"\nlink = "{cable}"\n' for cable in cables), "--seed", 1)
    require(not errors_of(result), "a step failed")
    return worst_slowdown(result)


control = slowdown_without("host0-leaf0")
tested = slowdown_without("host0-leaf0", "host1-leaf6", "host2-leaf2", "host3-leaf8")
print(f"slowdown: {tested:.2f}; control: {control:.2f}")
require(control <= 1.3, "the control failed")
sys.exit(tested > 1.3)
