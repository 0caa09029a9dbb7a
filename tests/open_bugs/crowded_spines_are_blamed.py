"""Promised (P56): no sound link is marked failed.

Simulated: every byte crosses spines whose processors carry a fraction of their links' rates. The control has more of those processors."""
import sys

from scenario import errors_of, require, result_of


def blamed(share: float, seed: int) -> int:
    result = result_of(f"""seed = {seed}
fabric = {{leaves = 8, spines = 4, hosts_per_leaf = 4, link_rate = "250Mbps", link_delay = "1379us", switch_cost = "30us"}}
job = [{{kind = "allreduce", algorithm = "ring", placement = "striped", size = "4MiB", steps = 2, timeout = "60s"}}]
fault = [{{kind = "starve", nodes = "spine0,spine1,spine2,spine3", share = {share}, freeze = "20ms"}}]
""", "--threads", 1)
    require(not errors_of(result), "a step failed")
    print(f"with {share} of their processors, {len(result['blamed'])} links were blamed")
    return len(result["blamed"])


require(blamed(0.9, 1) == 0, "the control failed")
sys.exit(any(blamed(0.03, seed) > 0 for seed in (1, 2, 3)))
