#!/usr/bin/env python3
"""Simulated fabrics that are short of processor time blame sound links, drown in probes, and plan calls again and again.

Each scenario in tests/open_bugs/overload is held to a control, which is the same without what overloads it.
Usage: overload_collapses.py CHECKOUT [SEED [NAME...]]
"""
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Result = dict[str, Any]

CHECKOUT = Path(sys.argv[1]).resolve()
SEED = (sys.argv + ["1"])[2]
FOLDER = CHECKOUT / "tests/open_bugs/overload"
MOST_REPLANS = 2
MOST_OTHERS_FOR_EACH_OF_DATA = 1.0
MOST_OVER_IDLE_PACKETS = 3
MOST_OVER_FAIR_TIME = 1.5


def simulate(text: str) -> Result:
    with tempfile.TemporaryDirectory() as folder:
        scenario, result = Path(folder, "scenario.toml"), Path(folder, "result.json")
        scenario.write_text(text)
        subprocess.run([CHECKOUT / "build/weft", "sim", scenario, "--seed", SEED, "--threads", "1", "--json", result],
                       stdout=subprocess.DEVNULL, check=False)
        return dict(json.loads(result.read_text()))


def control_of(text: str) -> str:
    """Without its faults or, if it has none, with links that are a tenth as fast."""
    return text.split("[[fault]]")[0] if "[[fault]]" in text else re.sub(r'0Mbps"', 'Mbps"', text)


def seconds_of(result: Result) -> float:
    return sum(step["seconds"] if step["outcome"] == "ok" else float("inf") for step in result["jobs"][0]["steps"])


def figures(text: str, result: Result, control: Result) -> Iterator[tuple[str, float, float]]:
    """Yields what is measured, its value and its limit."""
    packets, data = sum(result["packets_sent"].values()), result["packets_sent"]["data"]
    yield "wrong", result["jobs"][0]["wrong"], 0
    yield "blamed", len(result["blamed"]), 0
    yield "named", len(result["named"]), 0
    yield "replans", result["replans"], MOST_REPLANS
    scenario = tomllib.loads(text)
    if "gap" in scenario["job"][0]:
        yield "packets over idle", packets / sum(control["packets_sent"].values()), MOST_OVER_IDLE_PACKETS
        share = 1.0  # Its steps come before and after the fault.
    else:
        yield "others for each of data", (packets - data) / data, MOST_OTHERS_FOR_EACH_OF_DATA
        share = min((fault["share"] for fault in scenario.get("fault", [])), default=1.0)
    yield "time over fair", seconds_of(result) / (seconds_of(control) / share), MOST_OVER_FAIR_TIME


def check(path: Path) -> bool:
    text = path.read_text()
    result = simulate(text)
    rows = list(figures(text, result, simulate(control_of(text))))
    print(f"{path.stem}: " + ", ".join(f"{what} {value:.3g}" + f" (MISS: {limit})" * (value > limit) for what, value, limit in rows)
          + "\n    " + ", ".join(f"{kind} {count}" for kind, count in result["packets_sent"].items() if count), flush=True)
    return all(value <= limit for _, value, limit in rows)


with ThreadPoolExecutor(4) as pool:
    held = list(pool.map(check, [FOLDER / f"sim-{name}.toml" for name in sys.argv[3:]] or sorted(FOLDER.glob("*.toml"))))
sys.exit(int(not all(held)))
