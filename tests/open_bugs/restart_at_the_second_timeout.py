"""Promised: a step waits for a host that is silent for less than the timeout.

Simulated: four hosts make a step with a timeout of 8 ms, and the cable of host2 drops the data class. The daemon of host3 is down
for 2 ms, about as the second attempt times out. In the control it stays up."""
import sys

from scenario import require, result_of


def goes_wrong(restart: str) -> bool:
    result = result_of(f"""
fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, link_rate = "400Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "1MiB", steps = 2, survive = true, timeout = "8ms"}}]
fault = [{{kind = "blackhole", link = "host2>leaf2", data_only = true}}, {restart}]
""", "--seed", 1)
    print(steps := [(step["outcome"], step.get("left"), step["seconds"]) for step in result["jobs"][0]["steps"]])
    return any(outcome != "ok" or set(left) - {2} for outcome, left, _ in steps)


require(not goes_wrong(""), "the control failed")
sys.exit(any(goes_wrong(f'{{kind = "kill", node = "host3", at = "{at}us", until = "{at + 2000}us"}}') for at in range(13000, 22000, 250)))
