"""Checks the promises of tests/promises/list.md from outside, on real processes.

It prints a line for each part, and then one for each promise: held, BROKEN or untried. It exits with 1 if one is broken, and
otherwise with 2 if a part could not run. The seed fixes fabrics, data and faults, but not the scheduling."""

import argparse
import collections
import importlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import api
import episode
import judge
from fabric import CRASHES, Fabric
from storm import run_storm
from tally import Tally

for module in sorted(Path(__file__).parent.glob("*_episodes.py")):
    importlib.import_module(module.stem)  # Its episodes register themselves.

ROOT = Path(__file__).resolve().parents[2]
PROMISES = range(1, 133)
# Each storm's description, and its arguments for run_storm.
STORMS = {
    "storm": ("Overlapping faults of every kind, under jobs and files.", lambda rng: dict(lanes=1)),
    "storm_lanes": ("The same with several lanes.", lambda rng: dict(lanes=rng.choice([2, 3, 4]))),
    "storm_kernel": ("The same on kernel switches.", lambda rng: dict(lanes=rng.choice([2, 3]), is_kernel=True)),
    "storm_shipped": (
        "The same on what ships: see hall.py.",
        lambda rng: dict(lanes=None, is_kernel=True, is_shipped=True),
    ),
    "storm_restarts": (
        "Several restarts in each second.",
        lambda rng: dict(lanes=rng.choice([1, 3]), only_restarts=True, has_chains=True),
    ),
    "storm_planes": (
        "A storm in which ports, leaves and planes fail too, with chains of calls.",
        lambda rng: dict(lanes=rng.choice([1, 2, 3]), planes=rng.choice([2, 3, 4]), has_chains=True),
    ),
    "storm_planes_dpdk": (
        "The same under DPDK.",
        lambda rng: dict(lanes=rng.choice([1, 2, 3]), planes=rng.choice([2, 3]), has_chains=True),
    ),
    "storm_planes_shipped": (
        "The same on what ships, with jumbo packets.",
        lambda rng: dict(lanes=None, is_kernel=True, is_shipped=True, planes=rng.choice([2, 3]), has_chains=True),
    ),
}
PARTS = {name: text for name, (text, _) in STORMS.items()} | {
    name: " ".join(each.__doc__.split()) for name, each in episode.ALL.items()
}
FOR_ROOT = episode.FOR_ROOT | {"storm_kernel", "storm_shipped", "storm_planes_shipped"}


def play_storm(name, options, rng, tally):
    history = run_storm(options.checkout, rng.getrandbits(32), options.seconds, **STORMS[name][1](rng))
    history = json.loads(json.dumps(history))  # As judge.py would read it back.
    judge.judge(history, tally)
    tried, missed = judge.mutate(history, tally)
    tally.note(f"{judge.summary(history)}; the checker caught {tried - len(missed)} of {tried} mutations")
    if any(tally.broken.values()) or missed or os.environ.get("KEEP"):
        path = Path(tempfile.gettempdir(), f"weft-history-{options.seed}-{name}.json")
        path.write_text(json.dumps(history))
        tally.note(f"history: {path}")
    assert not missed, f"mutations against promises {missed} were not caught"


def play(name, options):
    """In a process of its own: plays one part, and prints its result."""
    tally, rng, trouble = Tally(), random.Random(f"{options.seed} {name}"), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        api.load(options.checkout)
        Fabric.uses_dpdk = options.dpdk or name.endswith("_dpdk")
        if name in STORMS:
            play_storm(name, options, rng, tally)
        else:
            episode.ALL[name](options.checkout, rng, tally)
            tally.hold(75, not CRASHES, str(CRASHES))
        if name.endswith("_dpdk"):
            tally.hold(119, not any(tally.broken.values()), "see the other promises of this part")
    except Exception as error:
        if isinstance(error, api.WeftError) and error.name == "UNAVAILABLE":
            tally.hold(26, False, f"a daemon that should be running: {error}")
        else:
            trouble = traceback.format_exc()
    broken = {promise: texts for promise, texts in tally.broken.items() if texts}
    print(
        "\nRESULT " + json.dumps(dict(tried=tally.tried, broken=broken, notes=tally.notes, trouble=trouble)), flush=True
    )
    os._exit(0)


def result_of(name, options):
    began = api.now()
    command = [
        sys.executable,
        __file__,
        str(options.seed),
        "--seconds",
        str(options.seconds),
        "--checkout",
        options.checkout,
        "--part",
        name,
        *["--dpdk"] * options.dpdk,
    ]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    output = ""
    for seconds, end in (options.seconds + 600, process.terminate), (20, process.kill):
        try:
            output = process.communicate(timeout=seconds)[0]
            break
        except subprocess.TimeoutExpired:
            end()
    printed, found, result = output.rpartition("\nRESULT ")
    result = (
        json.loads(result) if found else dict(tried={}, broken={}, notes=[], trouble=f"ended with {process.returncode}")
    )
    outcomes = [f"BROKE P{promise}" for promise in result["broken"]] + ["COULD NOT RUN"] * bool(result["trouble"])
    heading = f"{name} ({api.now() - began:.0f} s): {', '.join(outcomes) or 'ok'}"
    print("\n    ".join([heading, *result["notes"], *printed.splitlines()]), flush=True)
    return result


def report(results, is_whole):
    tried, broken = collections.Counter(), collections.defaultdict(list)
    for name, result in results.items():
        tried.update({int(promise): count for promise, count in result["tried"].items()})
        for promise, texts in result["broken"].items():
            broken[int(promise)] += [f"{name}: {text[:1500]}" for text in texts[:3]]
    print()
    for promise in PROMISES:
        if promise in broken:
            print("\n      ".join([f"P{promise} BROKEN", *broken[promise]]))
        elif tried[promise] or is_whole:
            print(f"P{promise}", f"held ({tried[promise]} checks)" if tried[promise] else "untried")
    troubles = [f"TROUBLE {name}: {result['trouble']}\n" for name, result in results.items() if result["trouble"]]
    print(*troubles, sep="", end="")
    return 1 if broken else 2 if troubles else 0


def parse_options():
    def parts(text):
        if unknown := set(text.split(",")) - set(PARTS):
            raise argparse.ArgumentTypeError(f"there is no part called {', '.join(unknown)}: see --list")
        return text.split(",")

    parser = argparse.ArgumentParser(prog="./dev promises", description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=random.randrange(10**6))
    parser.add_argument("--only", type=parts, help="these parts, between commas")
    parser.add_argument("--skip", type=parts, default=[], help="all parts but these")
    parser.add_argument("--list", action="store_true", help="describe the parts")
    parser.add_argument("--seconds", type=float, default=60, help="of faults in each storm")
    parser.add_argument("--dpdk", action="store_true", help="use DPDK wherever a part has switch processes")
    parser.add_argument("--jobs", type=int, default=4, help="parts at a time")
    parser.add_argument("--checkout", type=os.path.abspath, default=str(ROOT), help="another one, with its own build/")
    parser.add_argument("--part", help=argparse.SUPPRESS)
    return parser.parse_args()


def main():
    options = parse_options()
    if options.part:
        play(options.part, options)
    if options.list:
        return print("\n".join(f"{name}{' (root)' * (name in FOR_ROOT)}: {text}" for name, text in PARTS.items()))
    names = options.only or [
        name for name in PARTS if name not in options.skip and (os.geteuid() == 0 or name not in FOR_ROOT)
    ]
    print("seed", options.seed, flush=True)
    together = [name for name in names if name not in episode.ALONE]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = dict(zip(together, pool.map(lambda name: result_of(name, options), together)))
    results |= {name: result_of(name, options) for name in names if name in episode.ALONE}
    return report(results, is_whole=not options.only)


if __name__ == "__main__":
    sys.exit(main())
