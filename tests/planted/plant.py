#!/usr/bin/env python3
"""Tests the checkers of `weft soak`: builds the program once with each bug of bugs.toml.

Usage: tests/planted/plant.py BUILD_FOLDER [--remember] [BUG ...]

The sources are never touched. One file is copied and changed, its batch is compiled with the copy,
and that object is linked ahead of the library that holds the right one.

The seeds that last caught a bug are tried first, and all the others if they no longer do: the one in
seeds.json, and the one that this machine last found. With --remember, seeds.json gets those of this run.
"""
import json
import os
import shlex
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tools"))

from compilations import Compilation, read_compilations
from result_cache import Entry

BUGS = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
SEEDS = 10_000
SOAK = "weft-soak-clients"
LAST_SEEDS = Path(__file__).with_name("seeds.json")


def compile_changed(compilation: Compilation, changes: list[dict], build: Path, folder: Path) -> Path:
    """Returns the object of a batch, with those of the changes that fall in it."""
    sources = list(compilation.sources)
    for change in changes:
        if (original := ROOT / change["file"]) in compilation.sources:
            place = compilation.sources.index(original)
            text = sources[place].read_text()
            assert text.count(change["right"]) == 1, f"{change['file']} has changed; update bugs.toml"
            sources[place] = folder / change["file"].replace("/", "-")
            sources[place].write_text(text.replace(change["right"], change["wrong"]))
    batch = folder / f"with-{next(source.name for source in sources if source.parent == folder)}"
    batch.write_text("".join(f'#include "{source}"\n' for source in sources))
    compiled = batch.with_suffix(".o")
    # Most bugs then run one seed, so compiling quickly counts for more than running quickly.
    command = [*compilation.command, "-w", "-O1", "-g0", "-o", str(compiled), "-c", str(batch)]
    subprocess.run(["ccache"] * bool(shutil.which("ccache")) + command, cwd=build, check=True,
                   env=os.environ | {"CCACHE_BASEDIR": str(ROOT)})
    return compiled


def build_with(bug: dict, build: Path, folder: Path) -> Path:
    """Returns a program that has the bug."""
    changes = [bug, *bug.get("also", [])]
    files = {ROOT / change["file"] for change in changes}
    compilations = {next(each for each in read_compilations(build) if file in each.sources) for file in files}
    objects = [str(compile_changed(each, changes, build, folder)) for each in compilations]
    program = folder / SOAK
    steps = subprocess.check_output(["ninja", "-t", "commands", "-s", SOAK], cwd=build, text=True)
    linking = shlex.split(next(part for part in steps.split("&&") if f" -o {SOAK} " in part))
    output = linking.index("-o")
    linking[output:output + 2] = [*objects, "-o", str(program)]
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


def searches_for(bug: dict, last_seeds: list[int | None]) -> Iterator[list[str]]:
    options, rarity = bug.get("options", []), bug.get("rarity", 1)
    for last_seed in dict.fromkeys(seed for seed in last_seeds if seed is not None):
        yield [f"--first={last_seed}", "--seeds=1",
               *(option for option in options if not option.startswith("--first="))]
    yield [f"--threads={rarity ** 2}", f"--seeds={SEEDS * rarity}", *options]


def seed_that_catches(name: str, build: Path, last_seed: int | None) -> int | None:
    bug, found = BUGS[name], Entry("the seed that last caught", name)
    folder = build / "planted" / name  # The same in every run, so that ccache knows the files again.
    folder.mkdir(parents=True, exist_ok=True)
    try:
        program = build_with(bug, build, folder)
        for options in searches_for(bug, [last_seed, found.read()]):
            if catch := first_catch(program, bug["breaks"], options):
                print(f"{name:36} {catch.strip()[:120]}", flush=True)
                found.write(seed := int(catch.split()[1]))
                return seed
    finally:
        shutil.rmtree(folder)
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
        print("To spare other machines their search: ./dev planted --remember", *searched)
    print(f"{len(caught)} of {len(names)} planted bugs were caught")
    return 0 if caught.keys() == set(names) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
