"""Promised: the links that have failed are blamed, and no others.

Simulated: the cables of a leaf's two hosts flap, each with a period of its own. The result blames the leaf, and so its sound uplinks.
In the control, the two cables are on different leaves."""
import sys

from scenario import require, result_of


def is_blame_exact(other_host: str, its_leaf: str) -> bool:
    blamed = result_of(f"""
fabric = {{planes = 2, leaves = 3, spines = 4, hosts_per_leaf = 2, link_rate = "50Gbps"}}
job = [{{kind = "allreduce", algorithm = "ring", placement = "striped", size = "32MiB"}}]
fault = [{{kind = "flap", link = "host0-leaf0", period = "2ms", at = "1ms"}},
         {{kind = "flap", link = "{other_host}-{its_leaf}", period = "300us", at = "1ms"}}]
""", "--seed", 1)["blamed"]
    print(f"with {other_host}: {blamed}")
    return set(blamed) == {"host0>leaf0", "leaf0>host0", f"{other_host}>{its_leaf}", f"{its_leaf}>{other_host}"}


require(is_blame_exact("host2", "leaf1"), "the control failed")
sys.exit(not is_blame_exact("host1", "leaf0"))
