#!/usr/bin/env python3
"""Checks that two builds simulate alike: same_results.py OLD/weft NEW/weft

For a change that is meant to leave behaviour as it is. It compares every event and packet of some
seeds of each mode of the soak, and the whole results of some small scenarios.

The client library's modes print only their outcomes. A few seeds of `--clients --combined` depend on
the heap's layout: to tell those, run the old build with GLIBC_TUNABLES=glibc.malloc.tcache_count=0.
"""
import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parents[1] / "scenarios"
SMALL_SCENARIOS = ["sim-late-hosts", "wider/sim-one-pair", "wider/sim-rough-lost-news",
                   "wider/sim-rough-frozen-relays", "wider/sim-survivors-planes"]
COSTS = ["wall_s", "cpu_s", "peak_rss_bytes"]

# Each with the part of --seeds that it gets, since some cost far more than others.
SOAK_MODES = {"": 1, "--lanes 3": 1, "--disputes": 1, "--disputes --lanes 2": 1, "--repeats": 2,
              "--small": 4, "--mixed": 4, "--staged --lanes 2": 2, "--uneven": 4, "--overlaps": 4,
              "--bursts": 4, "--planes": 1, "--combined": 2, "--clients": 2,
              "--clients --combined": 2, "--elastic": 2}


def outcome(program: Path, arguments: list[str]) -> tuple[int, str]:
    """The exit status, and all that a run says except for what it cost."""
    if arguments[0] == "soak":
        replay = subprocess.run([program, *arguments], capture_output=True, text=True, check=False)
        if not replay.stdout:
            sys.exit(f"{program} {' '.join(arguments)} printed no events: {replay.stderr}")
        return replay.returncode, replay.stdout
    with tempfile.NamedTemporaryFile() as file:
        run = subprocess.run([program, *arguments, "--json", file.name], capture_output=True,
                             check=False)
        result = json.loads(Path(file.name).read_text())
    return run.returncode, json.dumps({k: v for k, v in result.items() if k not in COSTS}, indent=0)


def difference(old: Path, new: Path, arguments: list[str]) -> str | None:
    (old_status, before), (new_status, after) = outcome(old, arguments), outcome(new, arguments)
    lines = itertools.zip_longest([*before.splitlines(), f"exit status {old_status}"],
                                  [*after.splitlines(), f"exit status {new_status}"])
    for number, (was, now) in enumerate(lines, 1):
        if was != now:
            return f"weft {' '.join(arguments)}, line {number}:\n  old: {was}\n  new: {now}"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--seeds", type=int, default=200, help="of the soak's main modes")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--no-scenarios", action="store_true", help="compare only the soak")
    options = parser.parse_args()

    runs = [["sim", str(SCENARIOS / f"{name}.toml"), "--threads", "1"]
            for name in SMALL_SCENARIOS if not options.no_scenarios]
    runs += [["soak", *mode.split(), "--replay", str(seed), "--packets"]
             for mode, part in SOAK_MODES.items() for seed in range(1, options.seeds // part + 1)]
    with ThreadPoolExecutor(options.jobs) as pool:
        found = [each for each in pool.map(lambda run: difference(options.old, options.new, run), runs)
                 if each]
    for each in found[:10]:
        print(each)
    print(f"{len(found)} of {len(runs)} runs differ")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
