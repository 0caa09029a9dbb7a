"""Small messages stay on a link that is marked failed, if the other path was set aside and comes back at a quarter of its rate.

Broken: data leaves a failed link while another path works. A message waits for the scout ahead of it only as long as full-rate links need.

The control's messages are of 16 KiB, and last until the scout has arrived.
"""
import sys
from scenario import require, result_of

START, LONG = 7, 0.3


def seconds_on_the_failed_link(size, steps):
    result = result_of(f"""
        fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 1, link_rate = '100Mbps'}}
        job = [{{kind = 'allreduce', size = '{size}', steps = {steps}, gap = '2ms', start = '{START}s'}},
               {{kind = 'allreduce', size = '256KiB', steps = 60}}]
        fault = [{{kind = 'loss', link = 'leaf0>spine1', share = 0.03}},
                 {{kind = 'blackhole', link = 'leaf0>spine0', data_only = true, at = '1s', until = '6500ms'}},
                 {{kind = 'degrade', link = 'leaf0>spine0', share = 0.25, at = '6500ms'}}]""", mode="run")
    seconds = result["faults"][0]["last_packet_s"] - START
    print(f"messages of {size} left it after {seconds:.2f} s")
    return seconds


require(seconds_on_the_failed_link("16KiB", 150) < LONG, "the control stayed too")
sys.exit(int(seconds_on_the_failed_link("64B", 1500) > LONG))
