"""Hosts go on sending data over a cable that loses 2% both ways for more than 5 ms after it was found to have failed.

Promised: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link."

A verdict names one direction, and the other needs proof of its own (CableMonitor::has_failed), which at 25 Gb/s takes longer
than that. In the control the cable loses one way only.

    python second_direction_stays_in_use.py CHECKOUT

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
leaves = 3
spines = 7
hosts_per_leaf = 6
link_rate = "25Gbps"
buffer = "1556KiB"
link_delay_max = "2us"
host_jitter = "50us"

[[job]]
name = "train"
kind = "allreduce"
algorithm = "ring"
placement = "random"
size = "60MiB"
steps = 1
"""
FAULTS = """
[[fault]]
kind = "loss"
share = 0.02
by_size = true
at = "2ms"
link = "leaf2-spine5"
"""
CONTROL = """
[[fault]]
kind = "loss"
share = 0.02
by_size = true
at = "2ms"
link = "leaf2>spine5"
"""
SEEDS = range(1, 60 + 1)
LIMIT_MS = 5


def figure(result):
    fault = result["faults"][0]
    return float("inf") if fault["detected_s"] is None else (fault["last_packet_s"] - fault["detected_s"]) * 1e3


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
    cases = [(FAULTS, seed) for seed in SEEDS] + [(CONTROL, seed) for seed in SEEDS[:4]]
    try:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            figures = list(pool.map(lambda case: simulate(weft, *case), cases))
    except (OSError, KeyError, ValueError, subprocess.SubprocessError) as error:
        print("set-up failed:", error)
        return 2
    tested, control = figures[:len(SEEDS)], figures[len(SEEDS):]
    missed = sum(each > LIMIT_MS for each in tested)
    print(f"from the verdict to the last packet, in ms, by seed: {tested}\ncontrol: {control}")
    print(f"{missed} of {len(tested)} over {LIMIT_MS} ms")
    return 2 if max(control) > LIMIT_MS else 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
