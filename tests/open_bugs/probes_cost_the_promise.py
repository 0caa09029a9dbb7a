"""While a link that loses 2% is being tested, all-reduces take more than 1.3 times their ideal.

Promised: "Under steady load with up to 4 failed links, p99 all-reduce completion stays within 1.3x of the ideal".

The prober spends a quarter of its own link on full-size probes (kFastFullCost in prober.cc), and a collective waits for its slowest
host: 1.04 / 0.75 is 1.39. At 25 Gb/s the test outlasts a step. In the control the link is a blackhole, which small probes find.

    python probes_cost_the_promise.py CHECKOUT

Exits 1 while the bug exists, 0 once it is mended, and 2 if the set-up or the control failed.
"""
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIO = """
[fabric]
leaves = 4
spines = 8
hosts_per_leaf = 4
link_rate = "25Gbps"
buffer = "256KiB"
link_delay_max = "1us"
host_jitter = "0us"

[[job]]
name = "train"
kind = "allreduce"
algorithm = "ring"
placement = "striped"
size = "10MiB"
steps = 6
"""
FAULTS = """
[[fault]]
kind = "loss"
share = 0.02
by_size = true
at = "3ms"
link = "spine5>leaf1"
"""
CONTROL = """
[[fault]]
kind = "blackhole"
at = "3ms"
link = "spine5>leaf1"
"""
SEEDS = range(1, 12 + 1)
LIMIT = 1.3


def figure(result):
    return max(step["seconds"] / step["ideal_s"] for step in result["jobs"][0]["steps"])


def simulate(weft, faults, seed):
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, "sim-case.toml"), Path(folder, "result.json")
        scenario.write_text(f"seed = {seed}\n" + SCENARIO + faults)
        subprocess.run([weft, "sim", scenario, "--threads", "1", "--json", out], capture_output=True, timeout=110)
        result = json.loads(out.read_text())
    if any(job["wrong"] or any(step["outcome"] != "ok" for step in job["steps"]) for job in result["jobs"]):
        return float("inf")
    return round(figure(result), 3)


def main():
    weft = Path(sys.argv[1], "build/weft").resolve()
    cases = [(FAULTS, seed) for seed in SEEDS] + [(CONTROL, seed) for seed in SEEDS[:3]]
    try:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            figures = list(pool.map(lambda case: simulate(weft, *case), cases))
    except (OSError, KeyError, ValueError, subprocess.SubprocessError) as error:
        print("set-up failed:", error)
        return 2
    tested, control = figures[:len(SEEDS)], figures[len(SEEDS):]
    missed = sum(each > LIMIT for each in tested)
    print(f"worst step over its ideal, by seed: {tested}\ncontrol: {control}")
    print(f"{missed} of {len(tested)} over {LIMIT}")
    return 2 if max(control) > LIMIT else 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
