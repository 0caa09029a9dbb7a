#!/usr/bin/env python3
"""Measures what a byte costs when each host has many peers, which two hosts cannot show.

Runs all-reduces on switch processes, on the cores that this command may use, and prints for each shape the
processor time of daemons, switches and ranks for each GB sent. Exits 1 if a limit is missed.
"""
import argparse
import collections
import dataclasses
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median

MOST_DAEMON_SECONDS_PER_GB = 1.2
MOST_NOT_DATA = 0.2
MOST_FIRST_OVER_LATER = 4 / 3


@dataclasses.dataclass(frozen=True)
class Shape:
    racks: int
    per_rack: int
    mebibytes: int
    init_options: tuple[str, ...]

    def scenario(self, steps: int) -> str:
        return (f'seed = {random.randrange(1 << 30)}\n'
                f'[fabric]\nleaves = {self.racks}\nspines = {self.per_rack}\nhosts_per_leaf = {self.per_rack}\n'
                'link_rate = "250Mbps"\npayload = "8896B"\n'
                f'[[job]]\nkind = "allreduce"\nsize = "{self.mebibytes}MiB"\nsteps = {steps}\ntimeout = "30s"\n')


SHAPES = {
    # One machine of scenarios/run-full-size.toml, with the settings that `weft init` writes for that.
    "rack": Shape(1, 32, 128, ("--cores", "8", "--tick", "8ms", "--stall-allowance", "3s")),
    # Settings for a machine with cores to spare, as when neighbours take them later.
    "crowd": Shape(32, 8, 16, ("--cores", "64")),
}


def seconds_by_role(parents: set[int]) -> collections.Counter[str]:
    """The processor time so far of those processes' descendants."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        fields = rest.split()
        processes[int(path.parent.name)] = name, int(fields[1]), int(fields[11]) + int(fields[12])
    seconds: collections.Counter[str] = collections.Counter()
    while parents := {pid for pid, (_, parent, _) in processes.items() if parent in parents}:
        for name, _, ticks in map(processes.__getitem__, parents):
            is_switch = name.startswith(("weft-leaf", "weft-spine"))
            seconds["daemons" if name.startswith("weft-host") else "switches" if is_switch else "ranks"] += ticks
    return seconds


def measure(weft: Path, name: str, steps: int, folder: Path) -> bool:
    shape = SHAPES[name]
    scenario, fabric, result = folder / "scenario.toml", folder / "fabric", folder / "result.json"
    scenario.write_text(shape.scenario(steps))
    subprocess.run([weft, "init", "--fabric", fabric, "--scenario", scenario, *shape.init_options,
                    f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"], check=True, stdout=subprocess.DEVNULL)
    after_step = []
    with subprocess.Popen([weft, "start", "--fabric", fabric], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as nodes:
        try:
            with subprocess.Popen([weft, "run", scenario, "--fabric", fabric, "--json", result], text=True,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
                assert run.stderr is not None
                for line in run.stderr:
                    if f" of {steps} took " in line:
                        after_step.append(seconds_by_role({nodes.pid}))
        finally:
            nodes.terminate()
    if run.returncode != 0:
        sys.exit(f"{name}: the run failed")

    outcome = json.loads(result.read_text())
    job = outcome["jobs"][0]
    first, *later = (step["seconds"] for step in job["steps"])
    packets = job["account"]["median"]["packets"]
    not_data = 1 - packets["data"]["packets"] / sum(kind["packets"] for kind in packets.values())
    # The first step fills memory, and after the last the ranks are gone.
    spent = after_step[-2] - after_step[0]
    cost = {role: spent[role] / os.sysconf("SC_CLK_TCK") / (steps - 2) / (packets["data"]["bytes"] / 1e9)
            for role in ("daemons", "switches", "ranks")}
    print(f"{name}: first call {first:.2f} s, then {median(later):.2f}; core-s/GB:",
          ", ".join(f"{role} {seconds:.2f}" for role, seconds in cost.items()) + f"; {not_data:.0%} not data:",
          ", ".join(f"{kind} {100 * each['packets'] / packets['data']['packets']:.1f}"
                    for kind, each in packets.items()) + f"; {len(outcome['blamed'])} links blamed", flush=True)
    return (cost["daemons"] <= MOST_DAEMON_SECONDS_PER_GB and not_data <= MOST_NOT_DATA and not outcome["blamed"]
            and first <= MOST_FIRST_OVER_LATER * median(later))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weft", type=Path, default=Path(__file__).resolve().parent.parent / "build/weft")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--steps", type=int, choices=range(3, 100), default=4, metavar="3..99")
    arguments = parser.parse_args()
    kept = []
    for name in arguments.shapes:
        with tempfile.TemporaryDirectory() as folder:
            kept.append(measure(arguments.weft, name, arguments.steps, Path(folder)))
    return int(not all(kept))


if __name__ == "__main__":
    sys.exit(main())
