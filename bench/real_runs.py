#!/usr/bin/env python3
"""Runs scenarios on real processes and prints a few lines for each: every step's slowdown, each
fault's timing, the cost, and whatever the judge says was missed."""
import argparse
import contextlib
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

JUDGE = Path(__file__).resolve().parent.parent / "tools/judge.py"


def milliseconds(earlier, later):
    return "-" if None in (earlier, later) else f"{(later - earlier) * 1e3:.1f}"


def gigabytes_sent(result):
    payload = re.fullmatch(r"(\d+)(Ki)?B", result["fabric"]["payload"])
    packets = result["data_packets"] - result["retransmitted_packets"]
    return max(packets, 1) * int(payload[1]) * (1024 if payload[2] else 1) / 1e9


def describe(result):
    for job in result["jobs"]:
        yield job["name"] + " " + " ".join(
            f"{step['seconds'] / step['ideal_s']:.3f}" if step["outcome"] == "ok"
            else step.get("error", step["outcome"]) for step in job["steps"])
    timed = [fault for fault in result["faults"] if fault["detected_s"] is not None]
    if timed:
        yield "found+clear ms " + " ".join(
            milliseconds(fault["at_s"], fault["detected_s"]) + "+" +
            milliseconds(fault["detected_s"], fault["last_packet_s"]) for fault in timed)
    if result["overload_ms"] is not None:
        yield f"overload {result['overload_ms']:.1f} ms, peak {result['peak_load_2ms']:.2f}"
    overflows = sum(machine["socket_overflows"] for machine in result["machines"])
    yield (f"blamed {len(result['blamed'])}, resent {result['retransmitted_packets']}, dropped "
           f"{result['dropped_packets']}, overflows {overflows}, "
           f"cpu {result['node_cpu_s'] / gigabytes_sent(result):.1f} s/GB, wall {result['wall_s']:.0f} s")


def amended(text, changes):
    for change in changes:
        key, value = change.split("=")
        written = value if value.isdigit() else json.dumps(value)
        text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {written}", text)
        if count == 0:
            sys.exit(f"the scenario has no key {key}")
    return text


@contextlib.contextmanager
def fabric_for(weft, scenario, up_options):
    """Yields what tells `weft run` which fabric to use."""
    if not up_options:
        yield []
        return
    where = ["--fabric", scenario.parent / "fabric"]
    with subprocess.Popen([weft, "up", "--foreground", "--scenario", scenario, *where,
                           *up_options.split()], stdout=subprocess.PIPE) as launcher:
        try:
            launcher.stdout.readline()
            yield where
        finally:
            launcher.terminate()


def report(arguments, options, scenario):
    title = " ".join([scenario.stem, *arguments.set, *arguments.up.split()])
    with tempfile.TemporaryDirectory() as folder:
        copy, path = Path(folder, scenario.name), Path(folder, "result.json")
        copy.write_text(amended(scenario.read_text(), arguments.set))
        with fabric_for(arguments.weft, copy, arguments.up) as where:
            done = subprocess.run([arguments.weft, "run", copy, "--json", path, *where, *options],
                                  capture_output=True, text=True)
        if not path.exists():
            print(f"{title}: {done.stderr.splitlines()[-1]}", flush=True)
            return
        print(f"{title}:", "; ".join(describe(json.loads(path.read_text()))), flush=True)
        if arguments.set:
            return
        judged = subprocess.run([sys.executable, JUDGE, "--result", path, scenario],
                                capture_output=True, text=True)
        if judged.returncode != 0 and judged.stdout:
            print("  " + judged.stdout.splitlines()[-1], flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("weft", type=Path)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE",
                        help="replaces keys of the scenario, as in link_rate=1Gbps steps=3")
    parser.add_argument("--up", default="", help="options of `weft up`, as in --up='--tick 1ms'")
    arguments, options = parser.parse_known_args()
    for scenario in arguments.scenarios:
        report(arguments, options, scenario)


if __name__ == "__main__":
    main()
