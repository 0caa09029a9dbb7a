"""Promised: hosts find a link that runs at under a tenth of its rate, and leave it.

Simulated: leaf1>spine1 runs at 9%, and no detour can measure it alone. The control has a sound reverse, and the case one at 13%.
See journal/bugs/n-a-bunched-detour.md."""
import sys

from scenario import require, result_of


def is_failed(reverse_is_slow):
    faults = ['{kind = "degrade", link = "leaf1>spine1", share = 0.09, at = "2ms"}',
              *(f'{{kind = "blackhole", link = "spine1>leaf{leaf}", at = "2ms"}}' for leaf in (0, 2, 3)),
              *['{kind = "degrade", link = "spine1>leaf1", share = 0.13, at = "2ms"}'] * reverse_is_slow]
    blamed = result_of(f'''seed = 1
fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = "100Gbps"}}
job = [{{kind = "alltoall", placement = "striped", size = "16MiB", steps = 120}}]
fault = [{", ".join(faults)}]
''')["blamed"]
    print(f"the reverse is {'slow' if reverse_is_slow else 'sound'}: {blamed}")
    return "leaf1>spine1" in blamed


require(is_failed(False), "the control failed")
sys.exit(not is_failed(True))
