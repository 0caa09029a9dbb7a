"""Promised: an outage that is shorter than the timeout costs no host its place.

Simulated: four hosts make a step with a timeout of 8 s, and the cable into host2 drops the data class. During the second try the daemon
of host3 is down for 4 s, or the cable of host0 for 1 s. In the control neither is."""
import sys

from scenario import require, result_of


def goes_wrong(outage: str) -> bool:
    result = result_of(f"""
fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, buffer = "32KiB", link_rate = "20Mbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "1MiB", steps = 2, survive = true, timeout = "8s"}}]
fault = [{{kind = "blackhole", link = "leaf2>host2", data_only = true}}, {outage}]
""", "--seed", 1)
    print(steps := [(step["outcome"], step.get("left"), step["seconds"]) for step in result["jobs"][0]["steps"]])
    return any(outcome != "ok" or set(left) - {2} for outcome, left, _ in steps)


require(not goes_wrong(""), "the control failed")
sys.exit(goes_wrong('{kind = "kill", node = "host3", at = "10960ms", until = "14960ms"}')
         or goes_wrong('{kind = "down", link = "host0-leaf0", at = "9310ms", until = "10310ms"}'))
