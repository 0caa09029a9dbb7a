"""Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

Simulated: a cable loses both ways. The data that its second direction loses has also crossed another lossy link, which explains that
loss, so the direction is not put in doubt and waits for its own verdict. The control lacks the other link.
See journal/t4-the-second-direction.md."""
import sys

from scenario import require, result_of

CABLE = "{kind = 'loss', link = 'leaf2-spine1', share = 0.05, by_size = true}"
OTHER = "{kind = 'loss', link = 'leaf0>spine1', share = 0.05}"
FAINT = "{kind = 'loss', link = 'spine0>leaf1', share = 0.003, by_size = true}"


def reaction_ms(*faults):
    fault = result_of(f"""
        seed = 138
        fabric = {{leaves = 3, spines = 4, hosts_per_leaf = 3, link_rate = '1Gbps', link_delay = '20us'}}
        job = [{{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '4MiB', steps = 12}}]
        fault = [{", ".join(faults)}]""")["faults"][0]
    return (fault["last_packet_s"] - fault["detected_s"]) * 1e3


control, tested = reaction_ms(CABLE, FAINT), reaction_ms(CABLE, OTHER, FAINT)
print(f"from the verdict to the last packet: {tested:.1f} ms; control: {control:.1f} ms")
require(control <= 5, "the control failed")
sys.exit(tested > 5)
