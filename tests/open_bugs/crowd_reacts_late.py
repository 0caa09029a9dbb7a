"""Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

The more hosts share a machine, the slower their links must be, and the longer a verdict takes to reach them all. This is
scenarios/run-crowd.toml with 32 hosts in place of 2,048. The control has 4 hosts at 200 Mb/s."""
import sys

from scenario import errors_of, require, result_of


def reaction_ms(leaves, hosts_per_leaf, rate, size):
    result = result_of(f'''seed = 25
fabric = {{leaves = {leaves}, spines = 4, hosts_per_leaf = {hosts_per_leaf}, link_rate = "{rate}"}}
job = [{{kind = "allreduce", algorithm = "ring", placement = "striped", size = "{size}", steps = 1}}]
fault = [{{kind = "loss", link = "spine1>leaf1", share = 0.2, at = "500ms"}}]
''', mode="run")
    fault = result["faults"][0]
    require(fault["detected_s"] and not errors_of(result), f"the fault was not found, or the job failed: {fault}")
    delay = (fault["last_packet_s"] - fault["detected_s"]) * 1e3
    print(f"{leaves * hosts_per_leaf} hosts at {rate}: the last data left {delay:.1f} ms after the verdict")
    return delay


require(reaction_ms(2, 2, "200Mbps", "24MiB") <= 5, "the control failed")
sys.exit(any(reaction_ms(8, 4, "4Mbps", "2MiB") > 5 for _ in range(2)))
