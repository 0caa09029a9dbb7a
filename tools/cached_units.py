#!/usr/bin/env python3
"""Runs a build's unit tests, but only a sample of those that simulate if their very program has passed them before.

    cached_units.py BUILD CTEST_COMMAND...

Those layers' tests touch no clock, file or socket, so one program always gives the same outcome. One in twenty runs again.
"""
import os
import random
import subprocess
import sys
from pathlib import Path

from result_cache import Entry, identity_of

SIMULATING_LAYERS = ("collective", "health", "membership", "node", "sim", "soak")
STRIDE = 20


def entries_of(build: Path, command: list[str]) -> dict[str, Entry]:
    # The sanitizers' options decide what is caught. Their first says only where reports go.
    options = [os.environ.get(name, "").partition(":")[2] for name in ("ASAN_OPTIONS", "UBSAN_OPTIONS")]
    return {layer: Entry(*identity_of(build / "tests" / f"{layer}_test"), options, command) for layer in SIMULATING_LAYERS}


def main(build: Path, command: list[str]) -> int:
    entries = entries_of(build, command)
    if passed := [layer for layer, entry in entries.items() if entry.read()]:
        labels = f"^({'|'.join(passed)})$"
        print(f"These programs have passed before, so one test in {STRIDE} runs again: {', '.join(passed)}", flush=True)
        runs = [["--label-exclude", labels], ["--label-regex", labels, "-I", f"{random.randint(1, STRIDE)},,{STRIDE}"]]
    else:
        runs = [[]]
    failed = sum(subprocess.run(command + choice).returncode != 0 for choice in runs)
    for layer, entry in entries_of(build, command).items():
        if failed:
            entry.path.unlink(missing_ok=True)
        elif entry.path == entries[layer].path:  # It may have been rebuilt meanwhile.
            entry.write(True)
    return failed


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
