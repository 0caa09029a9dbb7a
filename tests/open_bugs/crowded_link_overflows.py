"""An all-reduce keeps a link's buffer overflowing for milliseconds, when foreign traffic takes nine tenths of that link.

Promised: "Under steady load with up to 4 failed links ... no link stays above 100% for more than 2 ms."

Caps take the load off it, but each round of halving-doubling brings senders that have not learnt them.
The control has no foreign traffic.

    python crowded_link_overflows.py CHECKOUT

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
leaves = 8
spines = 4
hosts_per_leaf = 4
link_rate = "400Gbps"
buffer = "2815KiB"
link_delay_max = "2us"
host_jitter = "20us"

[[job]]
name = "train"
kind = "allreduce"
algorithm = "halving-doubling"
placement = "random"
size = "200MiB"
steps = 1
"""
FAULTS = """
[[fault]]
kind = "blackhole"
link = "spine0>leaf1"
at = "0us"

[[fault]]
kind = "background"
share = 0.9
link = "spine1>leaf1"
at = "1ms"
"""
CONTROL = """
[[fault]]
kind = "blackhole"
link = "spine0>leaf1"
at = "0us"
"""
SEEDS = 16, 20, 22, 25  # About a third of all seeds miss.
LIMIT_MS = 2


def figure(result):
    return result["overload_ms"]


def simulate(weft, faults, seed):
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, "sim-case.toml"), Path(folder, "result.json")
        scenario.write_text(f"seed = {seed}\n" + SCENARIO + faults)
        subprocess.run([weft, "sim", scenario, "--threads", "1", "--json", out], capture_output=True, timeout=110)
        result = json.loads(out.read_text())
    if any(job["wrong"] or any(step["outcome"] != "ok" for step in job["steps"]) for job in result["jobs"]):
        return float("inf")
    return round(figure(result), 1)


def main():
    weft = Path(sys.argv[1], "build/weft").resolve()
    cases = [(FAULTS, seed) for seed in SEEDS] + [(CONTROL, seed) for seed in SEEDS[:1]]
    try:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            figures = list(pool.map(lambda case: simulate(weft, *case), cases))
    except (OSError, KeyError, ValueError, subprocess.SubprocessError) as error:
        print("set-up failed:", error)
        return 2
    tested, control = figures[:len(SEEDS)], figures[len(SEEDS):]
    missed = sum(each > LIMIT_MS for each in tested)
    print(f"longest overload, in ms, by seed: {tested}\ncontrol: {control}")
    print(f"{missed} of {len(tested)} over {LIMIT_MS} ms")
    return 2 if max(control) > LIMIT_MS else 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
