"""A ring all-reduce overloads the links into a leaf by 0.3 to 1% for milliseconds, while a queue moves there from the uplinks.

Promised: "Under steady load with up to 4 failed links ... no link stays above 100% for more than 2 ms."

Holds have made that rare. What is left has not been traced: see journal/queues-that-creep.md.
The control has no failed link.

    python standing_queue_overloads.py CHECKOUT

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
spines = 4
hosts_per_leaf = 5
link_rate = "100Gbps"
buffer = "5841KiB"
link_delay_max = "2us"
host_jitter = "50us"

[[job]]
name = "train"
kind = "allreduce"
algorithm = "ring"
placement = "striped"
size = "100MiB"
steps = 3
"""
FAULTS = """
[[fault]]
kind = "loss"
share = 0.02
by_size = true
link = "leaf1-spine2"
at = "1ms"

[[fault]]
kind = "loss"
share = 0.02
by_size = true
link = "leaf1-spine3"
at = "3ms"
"""
CONTROL = """
"""
SEEDS = range(1, 8 + 1)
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
