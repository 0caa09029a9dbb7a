"""Promised: a step waits for a host that is silent for less than the timeout.

Simulated: four hosts make a step with a timeout of 8 ms, and the cable of host2 drops the data class. The daemon of host3 is down
for 2 ms, about as the step times out. In the control it stays up."""
import sys

from scenario import require, result_of


def loses_a_sound_host(restart: str) -> bool:
    result = result_of(f"""
fabric = {{leaves = 4, spines = 2, hosts_per_leaf = 1, link_rate = "400Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "1MiB", steps = 2, survive = true, timeout = "8ms"}}]
fault = [{{kind = "blackhole", link = "host2>leaf2", data_only = true}}, {restart}]
""", "--seed", 1)
    print(steps := result["jobs"][0]["steps"])
    return any(step["outcome"] != "ok" or set(step["left"]) - {2} for step in steps)


require(not loses_a_sound_host(""), "the control failed")
sys.exit(any(loses_a_sound_host(f'{{kind = "kill", node = "host3", at = "{at}us", until = "{at + 2000}us"}}') for at in range(7000, 12000, 500)))
