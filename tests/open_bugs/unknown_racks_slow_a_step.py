"""Where switches hash, a simulated step should take at most 1.3 although hosts are not told their racks. In the control they are."""
import sys

from scenario import require, result_of, worst_slowdown


def slowdown(racks_known: str) -> float:
    found: float = worst_slowdown(result_of(f"""seed = 1
job = [{{kind = "allreduce", placement = "striped", size = "16MiB", steps = 1}}]
[fabric]
leaves = 4
spines = 4
hosts_per_leaf = 8
link_rate = "400Gbps"
[hashing]
racks_known = {racks_known}
""", "--threads", 1))
    print(f"racks_known = {racks_known}: {found:.3f}")
    return found


require(slowdown("true") <= 1.3, "the control failed")
sys.exit(slowdown("false") > 1.3)
