"""Promised: no link that loses nothing is reported as failed.

Simulated: a link holds every packet back for 500 us, which is over ten round trips. In the control it does so for 20 us."""
import sys

from scenario import require, result_of


def blamed_with(delay: str) -> list[str]:
    return result_of(f"""
fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = "100Gbps"}}
job = [{{kind = "permutation", placement = "striped", size = "100MiB"}}]
fault = [{{kind = "reorder", link = "leaf0>spine1", share = 1.0, delay = "{delay}", at = "1ms"}}]
""", "--seed", 1)["blamed"]


require(not blamed_with("20us"), "the control failed")
blamed = blamed_with("500us")
print("blamed:", blamed)
sys.exit(bool(blamed))
