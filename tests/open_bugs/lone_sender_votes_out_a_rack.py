"""Promised: a majority whose hosts reach one another goes on.

Simulated: a group has one host in the first rack and four in the second. Two links drop the data class, so that none gets from the
first rack to the second. In the control they drop both classes."""
import sys

from scenario import require, result_of


def loses_the_majority(data_only: str) -> bool:
    result = result_of(f"""
fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 4, link_rate = "400Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "1MiB", hosts = "0,4-7", steps = 2, survive = true, timeout = "3ms"}}]
fault = [{{kind = "blackhole", link = "leaf0>spine0", data_only = {data_only}}}, {{kind = "blackhole", link = "spine1>leaf1", data_only = {data_only}}}]
""", "--seed", 1)
    print(steps := result["jobs"][0]["steps"])
    return any(step["outcome"] != "ok" or set(step["left"]) - {0} for step in steps)


require(not loses_the_majority("false"), "the control failed")
sys.exit(loses_the_majority("true"))
