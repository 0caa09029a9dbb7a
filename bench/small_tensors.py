#!/usr/bin/env python3
"""Shows what `auto` gains in simulated time from a measured round trip, and from a packet's cost.

Hosts are told of cables of 1 us, which are in truth shorter or longer. Prints a Markdown table of
the best named algorithm's step in microseconds, and of each variant's step over that.
"""
import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The first group's steps let the hosts measure, and the second group's last ones are timed.
SCENARIO = """
[fabric]
leaves = {leaves}
spines = 8
hosts_per_leaf = 8
link_rate = "400Gbps"
link_delay = "{delay}"
assumed_link_delay = "1us"
packet_cost = "{packet_cost}"

[[job]]
kind = "allreduce"
algorithm = "{algorithm}"
size = "{size}"
steps = 16
regroup_at = 12
"""
NAMED = ["ring", "halving-doubling", "recursive-doubling", "circulant", "two-level"]


def measure(options, delay, size, algorithm, packet_cost="0s"):
    with tempfile.TemporaryDirectory() as directory:
        scenario, result = Path(directory, "scenario.toml"), Path(directory, "result.json")
        scenario.write_text(SCENARIO.format(leaves=options.leaves, delay=delay, size=size,
                                            algorithm=algorithm, packet_cost=packet_cost))
        subprocess.run([options.weft, "sim", scenario, "--threads=1", "--json", result],
                       check=True, capture_output=True)
        steps = json.loads(result.read_text())["jobs"][0]["steps"][-3:]
    return sorted(step["seconds"] for step in steps)[1]


def row(options, delay, size):
    best, name = min((measure(options, delay, size, name), name) for name in NAMED)
    variants = [measure(options, delay, size, algorithm, cost)
                for cost in ("0s", options.packet_cost) for algorithm in ("auto-fixed", "auto")]
    return [delay, size, f"{best * 1e6:.1f}, {name}", *(f"{each / best:.2f}" for each in variants)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weft", default="build/weft")
    parser.add_argument("--leaves", type=int, default=8)
    parser.add_argument("--delays", nargs="+", default=["100ns", "1us", "10us"])
    parser.add_argument("--sizes", nargs="+",
                        default=["8B", "4KiB", "16KiB", "64KiB", "128KiB", "256KiB", "1MiB"])
    parser.add_argument("--packet-cost", default="85ns", help="by default, a packet's time on a link")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()

    print("| true cable | size | best named, us | neither | measured | charged | both |")
    print("|---" * 7 + "|")
    with ThreadPoolExecutor(options.jobs) as pool:
        for cells in [pool.submit(row, options, delay, size)
                      for delay in options.delays for size in options.sizes]:
            print("|", " | ".join(cells.result()), "|", flush=True)


if __name__ == "__main__":
    main()
