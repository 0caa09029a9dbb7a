"""Promised: a link that has healed is held out for a minute at most.

Simulated: on a fabric of 10 Mb/s, one of two uplinks corrupts 20% of full packets for 40 s. Steps are a quarter slower until it is back in use.
In the control it is a blackhole for as long."""
import sys

from scenario import require, result_of

HEALED_AT = 41


def seconds_held_out(fault: str) -> float:
    steps = result_of(f"""
        fabric = {{leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = '10Mbps'}}
        job = [{{kind = 'alltoall', size = '5MiB', steps = 40}}]
        fault = [{{{fault}, link = 'leaf0>spine1', at = '1s', until = '{HEALED_AT}s'}}]""")["jobs"][0]["steps"]
    best = min(step["seconds"] for step in steps)
    seconds = max(step["start_s"] for step in steps if step["seconds"] > 1.2 * best) - HEALED_AT
    print(f"{fault}: held out for at least {seconds:.0f} s")
    return seconds


require(seconds_held_out("kind = 'blackhole'") <= 60, "the control failed")
sys.exit(seconds_held_out("kind = 'loss', share = 0.2, by_size = true") > 60)
