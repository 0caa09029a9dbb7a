"""Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

Simulated: a link fails and is found while a sender's cable is unplugged. Only a host that starts or wakes asks for the links' states
before it sends. One whose cable returns sends at once, by the table that it had. In the control its daemon is killed instead.
See journal/t13-a-woken-host-missed-the-news.md."""
import sys

from scenario import require, result_of


def reaction_ms(absence: str, seed: int) -> float:
    fault = result_of(f"""
        seed = {seed}
        fabric = {{leaves = 3, spines = 3, hosts_per_leaf = 2, link_rate = '10Gbps', link_delay = '20us'}}
        job = [{{kind = 'alltoall', size = '24MiB'}}]
        fault = [{{kind = 'blackhole', link = 'leaf0>spine1', at = '3ms'}}, {{{absence}, at = '2ms', until = '20ms'}}]""",
                      "--threads", 1)["faults"][0]
    require(fault["detected_s"] and fault["detected_s"] < 0.015, "the link was not found while the host was away")
    return (fault["last_packet_s"] - fault["detected_s"]) * 1e3


control, tested = ([round(reaction_ms(absence, seed), 1) for seed in range(1, 9)]
                   for absence in ("kind = 'kill', node = 'host0'", "kind = 'down', link = 'host0-leaf0'"))
print(f"from the verdict to the last packet, by seed: {tested} ms; control: {control} ms")
require(max(control) <= 5, "the control failed")
sys.exit(max(tested) > 5)
