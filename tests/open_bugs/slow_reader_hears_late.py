"""Promised: data leaves a failed link within 5 ms of its verdict.

Simulated: hosts that read at an eighth of their links' rate run an all-to-all, and an idle host finds a link lossy. Its news waits
behind the data in their rings. In the control, hosts read at once."""
import sys

from scenario import require, result_of


def reaction_ms(receive_cost: str, seed: int) -> float:
    fault, = result_of(f"""
fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = "25Gbps", receive_cost = "{receive_cost}"}}
job = [{{kind = "alltoall", hosts = "0-15/2", placement = "striped", size = "96MiB"}}]
fault = [{{kind = "loss", link = "spine1>leaf0", share = 0.05, at = "15ms"}}]
""", "--seed", seed)["faults"]
    require(fault["detected_s"] is not None, "the link was not found")
    return round((fault["last_packet_s"] - fault["detected_s"]) * 1e3, 2)


control, tested = ([reaction_ms(cost, seed) for seed in (1, 2, 3)] for cost in ("0s", "10us"))
print(f"reactions in ms: {tested}; control: {control}")
require(max(control) <= 5, "the control failed")
sys.exit(max(tested) > 5)
