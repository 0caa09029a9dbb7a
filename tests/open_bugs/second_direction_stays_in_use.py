"""Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

Simulated: a cable loses both ways in bursts. If its second direction has lost little data by the first verdict, it is not put in doubt
and waits for its own. One seed in 60 shows that, so seeds are tried until one does. In the control the cable loses steadily.
See journal/bugs/t4-the-second-direction.md."""
import sys

from scenario import require, result_of


def reaction_ms(seed: int, burst: str) -> float:
    fault, = result_of(f"""
        seed = {seed}
        fabric = {{leaves = 6, spines = 8, hosts_per_leaf = 2, link_rate = '25Gbps'}}
        job = [{{kind = 'allreduce', algorithm = 'ring', placement = 'striped', size = '8MiB', steps = 4}}]
        fault = [{{kind = 'loss', link = 'leaf3-spine1', share = 0.05 {burst}}}]""")["faults"]
    return (fault["last_packet_s"] - fault["detected_s"]) * 1e3 if fault["detected_s"] else 0


for seed in range(50, 300):
    if (tested := reaction_ms(seed, ", burst = '20us'")) > 5:
        control = reaction_ms(seed, "")
        print(f"seed {seed}, from the verdict to the last packet: {tested:.1f} ms; control: {control:.1f} ms")
        require(control <= 5, "the control failed")
        sys.exit(1)
