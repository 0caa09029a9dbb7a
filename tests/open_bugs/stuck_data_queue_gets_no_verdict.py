"""Promised: a link that silently drops data is found and named.

Simulated: a link drops the data class, and passes the priority class, in which probes travel. In the control it drops both."""
import sys

from scenario import require, result_of


def is_found(data_only: str) -> bool:
    result = result_of(f"""
fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = "100Gbps"}}
job = [{{kind = "permutation", placement = "striped", size = "400MiB"}}]
fault = [{{kind = "blackhole", link = "leaf0>spine1", data_only = {data_only}, at = "1ms"}}]
""", "--seed", 1)
    require(result["faults"][0]["data_packets_hit"] > 0, "no data met the fault")
    print(f"data_only = {data_only}: blamed {result['blamed']}, named {result['named']}")
    return "leaf0>spine1" in result["blamed"] + result["named"]


require(is_found("false"), "the control failed")
sys.exit(not is_found("true"))
