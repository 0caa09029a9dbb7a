"""A host that pauses, and cables that slow and heal by turns, should cost a simulated step at most 1.3. The control has neither."""
import sys

from scenario import require, result_of, worst_slowdown

PAUSE = '{kind = "pause", node = "host17", at = "200us", until = "700us"}'
SLOW_SPELLS = [(17, 200, 576), (23, 554, 1022), (34, 963, 1189), (33, 1591, 2057), (14, 2030, 2428)]


def slowdown(name: str, faults: list[str], steps: int) -> float:
    listed = f"fault = [{', '.join(faults)}]" if faults else ""
    found: float = worst_slowdown(result_of(f"""seed = 1
job = [{{kind = "allreduce", placement = "random", size = "25MB", steps = {steps}}}]
{listed}
[fabric]
leaves = 3
spines = 16
hosts_per_leaf = 16
link_rate = "400Gbps"
""", "--threads", 1))
    print(f"{name}: {found:.3f}")
    return found


spells = [f'{{kind = "degrade", link = "host{host}-leaf{host // 16}", share = 0.5, at = "{at}us", until = "{until}us"}}'
          for host, at, until in SLOW_SPELLS]
require(slowdown("no fault", [], 1) <= 1.3, "the control failed")
sys.exit(max(slowdown("a pause", [PAUSE], 1), slowdown("slow spells", spells, 2)) > 1.3)
