#!/usr/bin/env python3
"""Tests the checkers of `weft soak`: builds the program once with each bug of bugs.toml.

Usage: tests/planted/plant.py BUILD_FOLDER [--remember] [BUG ...]

The sources are never touched. One file is copied, changed and compiled, and its object is linked
ahead of the library that holds the right one.

The seed that last caught a bug is tried first, and all the others if it no longer does. With
--remember, those that caught them this time are written to seeds.json.
"""
import json
import os
import shlex
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
SEEDS = 10_000
LAST_SEEDS = Path(__file__).with_name("seeds.json")


def compile_changed(bug: dict, build: Path, folder: Path) -> Path:
    """Returns the object of one changed file."""
    original = ROOT / bug["file"]
    text = original.read_text()
    assert text.count(bug["right"]) == 1, f"{bug['file']} has changed; update bugs.toml"
    source, compiled = folder / original.name, folder / f"{original.stem}.o"
    source.write_text(text.replace(bug["right"], bug["wrong"]))

    commands = json.loads((build / "compile_commands.json").read_text())
    compiling = shlex.split(next(c["command"] for c in commands if Path(c["file"]) == original))
    compiling = compiling[:compiling.index("-o")] + ["-w", "-o", str(compiled), "-c", str(source)]
    subprocess.run(compiling, cwd=build, check=True)
    return compiled


def build_with(bug, build, folder):
    """Returns a program that has the bug."""
    objects = [compile_changed(change, build, folder) for change in [bug, *bug.get("also", [])]]
    program = folder / "weft"
    steps = subprocess.check_output(["ninja", "-t", "commands", "-s", "weft"], cwd=build, text=True)
    linking = shlex.split(next(part for part in steps.split("&&") if " -o weft " in part))
    output = linking.index("-o")
    linking[output:output + 2] = [*objects, "-o", program]
    subprocess.run(linking, cwd=build, check=True)
    return program


def first_catch(program: Path, promise: str, options: list[str]) -> str | None:
    """The soak's first complaint about that promise."""
    command = [str(program), "soak", f"--stop-after={SEEDS}", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          text=True) as soak:
        catch = next((line for line in soak.stdout or () if f'broke "{promise}"' in line), None)
        soak.kill()
    return catch


def searches_for(bug: dict, last_seed: int | None) -> Iterator[list[str]]:
    options, rarity = bug.get("options", []), bug.get("rarity", 1)
    if last_seed is not None:
        yield [f"--first={last_seed}", "--seeds=1",
               *(option for option in options if not option.startswith("--first="))]
    yield [f"--threads={rarity ** 2}", f"--seeds={SEEDS * rarity}", *options]


def seed_that_catches(name: str, build: Path, last_seed: int | None) -> int | None:
    bug = BUGS[name]
    with tempfile.TemporaryDirectory() as folder:
        program = build_with(bug, build, Path(folder))
        for options in searches_for(bug, last_seed):
            if catch := first_catch(program, bug["breaks"], options):
                print(f"{name:36} {catch.strip()[:120]}", flush=True)
                return int(catch.split()[1])
    print(f"{name:36} NOT CAUGHT", flush=True)
    return None


def main(build: str, *arguments: str) -> int:
    names = [name for name in arguments if name != "--remember"] or list(BUGS)
    last_seeds = json.loads(LAST_SEEDS.read_text())
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        seeds = pool.map(lambda name: seed_that_catches(name, Path(build).resolve(), last_seeds.get(name)), names)
        caught = {name: seed for name, seed in zip(names, seeds) if seed is not None}
    if "--remember" in arguments:
        kept = {name: seed for name, seed in (last_seeds | caught).items() if name in BUGS}
        LAST_SEEDS.write_text(json.dumps(kept, indent=2, sort_keys=True) + "\n")
    elif searched := [name for name in caught if caught[name] != last_seeds.get(name)]:
        print("To spare the next run its search: ./dev planted --remember", *searched)
    print(f"{len(caught)} of {len(names)} planted bugs were caught")
    return 0 if caught.keys() == set(names) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
