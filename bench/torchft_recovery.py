#!/usr/bin/env python3
"""Times torchft from the loss of a replica to the survivors' next step, over Weft and over Gloo.

    ./dev python -k torchft
    PYTHONPATH=build/python ~/.cache/weft/torch/bin/python bench/torchft_recovery.py

Gloo uses the loopback interface, which has no cable to cut, so it meets only the other two faults.
"""
import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path += [str(ROOT / "tests/system"), str(ROOT / "tests/python")]
from fabrics import Fabric  # noqa: E402
from replicas import Replicas  # noqa: E402

CASES = [("process", "gloo"), ("process", "weft"), ("host", "gloo"), ("host", "weft"),
         ("cable", "weft")]


def measure(program, fault, *options):
    with tempfile.TemporaryDirectory() as folder:
        fabric = Fabric(program, Path(folder) / "fabric")
        try:
            fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)
            replicas = Replicas(fabric, Path(folder) / "job", *options)
            replicas.wait_for_steps(0, among=3)
            cut_at = replicas.cut(fault)
            steps = [replicas.wait_for_steps(survivor, 2, cut_at) for survivor in (0, 1)]
            return max(step.time for step in steps) - cut_at
        finally:
            with contextlib.redirect_stdout(None):  # It prints every node's log.
                fabric.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--weft", type=Path, default=ROOT / "build/weft")
    parser.add_argument("--timeout", default="5", help="of an all-reduce, in seconds")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    for fault, backend in CASES:
        arguments = f"--backend={backend}", f"--timeout={options.timeout}", "--no-ddp"
        times = sorted(measure(options.weft, fault, *arguments) for _ in range(options.runs))
        print(f"{fault:8} {backend:5}", *(f"{seconds:6.2f}" for seconds in times), "s", flush=True)
