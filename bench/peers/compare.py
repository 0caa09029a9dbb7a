#!/usr/bin/python3
"""Times a checked all-reduce under Weft, Gloo and Open MPI, through the same kernel switches.
Needs root, for network namespaces. See README.md."""
import argparse
import dataclasses
import json
import math
import re
import signal
import statistics
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True  # They would belong to root.

import rivals
import weft_run
from measures import busy_cores, floor_seconds, payload_bytes

ROOT = Path(__file__).resolve().parents[2]
ROW = "{:>9}  {:<17} {:>3}  {:<7} {:>10} {:>10} {:>8} {:>9} {:>7}"
NOMINAL_MBPS = 20_000  # On unshaped links it only sizes Weft's windows.


def size_in_bytes(text):
    if not (match := re.fullmatch(r"(\d+)(B|KiB|MiB)", text)):
        raise argparse.ArgumentTypeError(f"'{text}' is not a size such as 8B, 4KiB or 16MiB")
    return int(match[1]) << {"B": 0, "KiB": 10, "MiB": 20}[match[2]]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--with", dest="contenders", nargs="+", choices=[*weft_run.VARIANTS, *rivals.WEFT_ON_IP, *rivals.NAMES, *rivals.TORCH],
        default=["weft-ring", "weft-auto", *rivals.NAMES], help="what to time; weft-ring always is")
    add("--sizes", nargs="+", type=size_in_bytes, default=[16 << 20], help="such as 4KiB 1MiB")
    add("--lanes", nargs="+", type=int, default=[None],
        help="run Weft with each of these counts, and as many instances of gloo-ring")
    add("--placement", choices=["striped", "random", "packed"], default="striped", help="of ranks")
    add("--fault", choices=["loss", "blackhole", "spine", "daemon"], help="see README.md")
    add("--unshaped", action="store_true", help="let links run as fast as the machine can")
    add("--bare-list", action="store_true", help="tell weft-ip-* neither the racks nor the links' rate")
    add("--congestion-control", default="cubic", help="TCP's")
    add("--rehash", action="store_true", help="let TCP draw a new path after a timeout")
    add("--weft", type=Path, default=ROOT / "build/weft", help="the program")
    add("--python", default="python3", help="one that has PyTorch and Weft's package, for torch-*")
    add("--json", type=Path, help="also write every step's time here")
    for name, default, meaning in [
            ("leaves", 8, "leaves"), ("spines", 8, "spines"), ("hosts-per-leaf", 8, "hosts"),
            ("ranks-per-host", 1, "not for Open MPI"),
            ("mbps", 250, "the rate of every link"), ("down", 0, "uplinks of leaf0 that are down"),
            ("steps", 6, "timed steps, after one warm-up"), ("repeat", 3, "runs of each, in turn"),
            ("seed", 1, "of the first run"), ("patience", 20, "seconds until a step has hung")]:
        add(f"--{name}", type=int, default=default, help=meaning)
    options = parser.parse_args()
    if options.unshaped and options.fault:
        parser.error("faults are timed by the links' rate, so leave out --unshaped")
    if options.unshaped:
        options.mbps = NOMINAL_MBPS
    if options.ranks_per_host > 1 and set(options.contenders) & set(rivals.MPI):
        parser.error("Open MPI is run with one rank on each host; name the others with --with")
    options.contenders = list(dict.fromkeys(["weft-ring", *options.contenders]))
    if options.fault == "daemon":
        options.contenders = [name for name in options.contenders if name in weft_run.VARIANTS]
    return options


def describe(options, size, outcome):
    row = dataclasses.asdict(outcome)
    if outcome.status != "ok":
        return row
    row.update(p50_s=statistics.median(outcome.steps_s), worst_s=max(outcome.steps_s))
    if not options.unshaped:
        row["p50_over_floor"] = row["p50_s"] / floor_seconds(options, size)
    if sum(outcome.steps_s) >= 1:  # The kernel's CPU counters are too coarse for less.
        sent = payload_bytes(options, size) * options.leaves * options.hosts_per_leaf
        row["cpu_s_per_gb"] = outcome.cpu_s / (sent * options.steps / 1e9)
    return row


def show(row):
    def figure(key, decimals, scale=1):
        return f"{row[key] * scale:.{decimals}f}" if key in row else "-"

    print(ROW.format(row["bytes"], row["contender"], row["seed"], row["status"],
                     figure("p50_s", 2, 1e3), figure("worst_s", 2, 1e3), figure("p50_over_floor", 2),
                     figure("cpu_s_per_gb", 1), figure("busy_cores_before", 1)), flush=True)


def show_worst(rows):
    print("\nThe worst run of each:")
    for key in dict.fromkeys((row["bytes"], row["contender"]) for row in rows):
        show(max((row for row in rows if (row["bytes"], row["contender"]) == key),
                 key=lambda row: row.get("p50_s", math.inf)))


def one_round(options, size, seed, programs):
    for name in options.contenders:
        for lanes in options.lanes if name in [*weft_run.VARIANTS, *rivals.WITH_LANES] else [None]:
            others = busy_cores()
            if name in weft_run.VARIANTS:
                # Weft goes first, so that the others get the very placement that it drew.
                outcome, ranks = weft_run.measure(name, options, size, seed, lanes)
            else:
                outcome = rivals.measure(name, options, size, ranks, programs, lanes)
            yield dict(contender=f"{name}/{lanes}" if lanes else name, bytes=size, seed=seed,
                       busy_cores_before=others, **describe(options, size, outcome))


def main():
    options = parse_options()
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(1))  # Unwind, so that the namespaces are removed.
    rows = []
    with tempfile.TemporaryDirectory() as programs:
        rivals.compile_ranks(Path(programs), options.weft)
        print(ROW.format("bytes", "contender", "run", "status", "p50 ms", "worst ms", "x floor",
                         "CPU-s/GB", "others"))
        for size in options.sizes:
            for seed in range(options.seed, options.seed + options.repeat):
                for row in one_round(options, size, seed, Path(programs)):
                    show(row)
                    rows.append(row)
    show_worst(rows)
    if options.json:
        options.json.write_text(json.dumps({"arguments": sys.argv[1:], "runs": rows}, indent=1))
    # A contender that does not survive a fault is a result. Without one, the run itself is broken.
    return any(row["status"] == "wrong" if options.fault else row["status"] != "ok" for row in rows)


if __name__ == "__main__":
    sys.exit(main())
