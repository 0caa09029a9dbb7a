"""On four planes, two racks are left with different spines in their only common plane. A third host reaches both.

They never hear of each other's verdicts, so an all-reduce joins them directly, and times out. The control has no faults."""
import sys

from scenario import errors_of, require, result_of

DOWN = """host0-leaf3 host1-leaf7 host1-leaf10 host2-leaf11 leaf0-spine1 leaf3-spine2
          leaf6-spine4 leaf1-spine0 leaf4-spine2 leaf2-spine0 leaf2-spine1 leaf8-spine4""".split()


def errors(links: list[str]) -> list[str]:
    faults = ", ".join(f"{{kind = 'down', link = '{link}', at = '200ms'}}" for link in links)
    return errors_of(result_of("fabric = {planes = 4, leaves = 3, spines = 2, hosts_per_leaf = 1, link_rate = '100Mbps'}\n"
                               "job = [{kind = 'allreduce', size = '8B', timeout = '3s', start = '6s'}]\n"
                               + (f"fault = [{faults}]" if links else "")))


require(not errors([]), "the control failed")
print(shown := errors(DOWN))
sys.exit(bool(shown))
