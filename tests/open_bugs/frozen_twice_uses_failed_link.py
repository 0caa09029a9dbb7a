"""Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

Simulated: a link fails while host0 is frozen. The host wakes, asks for the news, and is frozen again before the answer comes.
The control is one long freeze."""
import sys

from scenario import require, result_of


def last_packet(*pauses):
    faults = "".join(f", {{kind = 'pause', node = 'host0', at = '{at}', until = '{until}'}}" for at, until in pauses)
    return result_of(f"""
        fabric = {{leaves = 3, spines = 3, hosts_per_leaf = 2, link_rate = '100Mbps', link_delay = '500us'}}
        job = [{{name = 'a', kind = 'permutation', hosts = '0,2', size = '32MiB', timeout = '20s'}},
               {{name = 'b', kind = 'permutation', hosts = '1,4', size = '64MiB', timeout = '20s'}}]
        fault = [{{kind = 'blackhole', link = 'leaf0>spine1', at = '510ms'}}{faults}]""")["faults"][0]["last_packet_s"]


control, tested = last_packet(("500ms", "4500ms")), last_packet(("500ms", "2500ms"), ("2500300us", "4500ms"))
print(f"the link's last data packet: at {tested} s; control: {control} s")
require(control < 1, "the control failed")
sys.exit(tested > 1)
