#!/usr/bin/env python3
"""Prints how many data packets a second the simulator does: sim_speed.py build/weft

Each case is the start of a scenario, with bringing the fabric up and planning included.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parents[1] / "scenarios"
CASES = [("sim-tail", 1, "1400us"), ("sim-few-paths", 1, "200us"),
         ("sim-full-size", os.cpu_count(), "3ms")]
HEAPS = {"untuned heap": {"GLIBC_TUNABLES": ""}, "tuned heap": {}}


def simulate(program, name, threads, until, environment):
    with tempfile.NamedTemporaryFile() as result:
        subprocess.run([program, "sim", SCENARIOS / f"{name}.toml", "--threads", str(threads),
                        "--until", until, "--json", result.name],
                       capture_output=True, env=os.environ | environment)
        return json.loads(Path(result.name).read_text())


for name, threads, until in CASES:
    for heap, environment in HEAPS.items():
        result = simulate(sys.argv[1], name, threads, until, environment)
        packets, seconds = result["data_packets"], result["wall_s"]
        print(f"{name}, {threads} threads, {heap}: {packets} packets in {seconds:.2f} s "
              f"({result['cpu_s']:.1f} s of CPU), {packets / seconds / 1e6:.2f} million a second")
