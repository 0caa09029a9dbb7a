#!/usr/bin/env python3
"""Stands in for build/weft in the simulated tiers, and repeats `sim` and `soak` from a cache where it can.

A simulation's result depends only on its program, that program's libraries, the scenario and the arguments. The programs are
those of tests/simulators/, which change less often than `weft` does. Only results are kept: the caller judges them afresh.

One hit in twenty is computed again, and must be the same. WEFT_RECOMPUTE sets that share, from 0 to 1. Each call adds a line
to the file WEFT_CACHE_LOG, by which a tier fails if a result has changed, even if it would tolerate a miss.
"""
import argparse
import json
import os
import random
import re
import subprocess
import sys
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from result_cache import Entry, digest_of_file, identity_of

BUILD = Path(os.environ.get("WEFT_BUILD") or Path(__file__).resolve().parents[1] / "build")
STATUSES_OF_A_WHOLE_RUN = (0, 1, 3)
DIFFERED = 70
MEASUREMENTS = ("wall_s", "cpu_s", "peak_rss_bytes")  # Of the machine, and not of what it simulated.


@dataclass
class Outcome:
    status: int
    output: str
    errors: str
    files: dict[str, str]


@dataclass
class Call:
    program: Path
    arguments: list[str]
    inputs: list[Any]  # What the arguments mean, without the paths.
    files: dict[str, Path]  # What it writes, by option.

    def entry(self) -> Entry:
        return Entry(*identity_of(self.program), self.inputs, sorted(self.files))

    def compute(self) -> Outcome:
        done = subprocess.run([self.program, *self.arguments], capture_output=True, text=True, errors="replace")
        files = {option: path.read_text() for option, path in self.files.items() if path.exists()}
        return Outcome(done.returncode, done.stdout, done.stderr, files)

    def is_whole(self, outcome: Outcome) -> bool:
        return outcome.status in STATUSES_OF_A_WHOLE_RUN and outcome.files.keys() == self.files.keys()


def call_for(arguments: list[str]) -> Call | None:
    """None if the result may depend on more than is known here."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for option in "--threads", "--json", "--html", "--fabric":
        parser.add_argument(option)
    known, words = parser.parse_known_args(arguments)
    # With more threads, which seeds have run when it stops is a matter of chance.
    if words[:1] == ["soak"] and known.threads == "1":
        has_clients = "--clients" in words or "--elastic" in words
        return Call(BUILD / ("weft-soak-clients" if has_clients else "weft-soak"), arguments, words, {})
    if words[:1] == ["sim"] and known.json and not known.fabric and Path(arguments[1]).is_file():
        scenario = Path(arguments[1])
        files = {option: Path(path) for option in ("json", "html") if (path := getattr(known, option))}
        if not any(path.exists() for path in files.values()):  # An earlier file could pass for this run's.
            return Call(BUILD / "weft-sim", arguments, [scenario.name, digest_of_file(scenario), *words[2:]], files)
    return None


def repeatable_part(outcome: Outcome) -> Any:
    if "json" not in outcome.files:
        return outcome.status, re.sub(r"(seeds from \d+) in \d+ s", r"\1", outcome.output)
    result = json.loads(outcome.files["json"])
    return outcome.status, {key: value for key, value in result.items() if key not in MEASUREMENTS}


def log(what: str, call: Call) -> None:
    used = os.times()
    with open(os.environ.get("WEFT_CACHE_LOG", os.devnull), "a") as file:
        file.write(f"{what} {used.children_user + used.children_system:.0f} {' '.join(call.arguments)}\n")


def outcome_of(call: Call) -> Outcome:
    entry = call.entry()
    stored = Outcome(**fields) if (fields := entry.read()) else None
    if stored and random.random() >= float(os.environ.get("WEFT_RECOMPUTE", "0.05")):
        log("cached", call)
        for option, path in call.files.items():
            path.write_text(stored.files[option])
        return stored
    outcome = call.compute()
    is_same_program = call.entry().path == entry.path  # It may have been rebuilt meanwhile.
    if not stored or not is_same_program:
        if is_same_program and call.is_whole(outcome):
            entry.write(asdict(outcome))
        log("computed", call)
    elif repeatable_part(outcome) == repeatable_part(stored):
        log("confirmed", call)
    else:
        log("DIFFERED", call)
        earlier = entry.path.replace(entry.path.with_suffix(".earlier.gz"))
        return Outcome(DIFFERED, outcome.output, f"{outcome.errors}The result is not the one in {earlier}\n", {})
    return outcome


def main(arguments: list[str]) -> int:
    if not (call := call_for(arguments)):
        os.execv(BUILD / "weft", ["weft", *arguments])
    outcome = outcome_of(call)
    sys.stdout.write(outcome.output)
    sys.stderr.write(outcome.errors)
    return outcome.status if outcome.status >= 0 else 128 - outcome.status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
