#!/usr/bin/env python3
"""Tests the checkers of `weft soak`: builds the program once with each bug of bugs.toml.

Usage: tests/planted/plant.py BUILD_FOLDER [BUG ...]

The sources are never touched. One file is copied, changed and compiled, and its object is linked
ahead of the library that holds the right one.
"""
import json
import os
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
SEEDS = 10_000


def build_with(bug, build, folder):
    """Returns a program that has the bug."""
    original = ROOT / bug["file"]
    text = original.read_text()
    assert text.count(bug["right"]) == 1, f"{bug['file']} has changed; update bugs.toml"
    source, compiled, program = folder / original.name, folder / "bug.o", folder / "weft"
    source.write_text(text.replace(bug["right"], bug["wrong"]))

    commands = json.loads((build / "compile_commands.json").read_text())
    compiling = shlex.split(next(c["command"] for c in commands if Path(c["file"]) == original))
    compiling = compiling[:compiling.index("-o")] + ["-w", "-o", compiled, "-c", source]
    subprocess.run(compiling, cwd=build, check=True)

    steps = subprocess.check_output(["ninja", "-t", "commands", "-s", "weft"], cwd=build, text=True)
    linking = shlex.split(next(part for part in steps.split("&&") if " -o weft " in part))
    output = linking.index("-o")
    linking[output:output + 2] = [compiled, "-o", program]
    subprocess.run(linking, cwd=build, check=True)
    return program


def first_catch(program, promise, rarity, options):
    """The soak's first complaint about that promise, or None."""
    command = [program, "soak", f"--threads={rarity ** 2}", f"--seeds={SEEDS * rarity}",
               f"--stop-after={SEEDS}", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          text=True) as soak:
        catch = next((line for line in soak.stdout if f'broke "{promise}"' in line), None)
        soak.kill()
    return catch


def is_caught(name, build):
    bug = BUGS[name]
    with tempfile.TemporaryDirectory() as folder:
        catch = first_catch(build_with(bug, build, Path(folder)), bug["breaks"],
                            bug.get("rarity", 1), bug.get("options", []))
    print(f"{name:36} {catch.strip()[:120] if catch else 'NOT CAUGHT'}", flush=True)
    return catch is not None


def main(build, *names):
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        caught = list(pool.map(lambda name: is_caught(name, Path(build).resolve()), names or BUGS))
    print(f"{sum(caught)} of {len(caught)} planted bugs were caught")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
