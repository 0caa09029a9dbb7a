#!/usr/bin/env python3
"""What SRv6 switches are worth: the table of docs/findings.md, in simulated time.

    bench/plain_ip.py build/weft

Each figure is the slowdown of a case's worst step, under one flow for each accelerator, on switches that hash, and over SRv6.
"""
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLACKHOLE = "{kind = 'blackhole', link = 'leaf1>spine2', at = '700us'}"
FOUR_FAULTS = (f"{BLACKHOLE}, {{kind = 'down', link = 'leaf3-spine0', at = '300us'}},"
               "{kind = 'loss', link = 'leaf4>spine3', share = 0.02, at = '500us'},"
               "{kind = 'blackhole', link = 'spine6>leaf7', over = '1500B', at = '900us'}")


def case(algorithm: str, faults: str = "", size: str = "32MiB", steps: int = 1) -> str:
    return ("fabric = {leaves = 8, spines = 8, hosts_per_leaf = 8, link_rate = '400Gbps'}\n"
            f"job = [{{kind = 'allreduce', algorithm = '{algorithm}', placement = 'striped', "
            f"size = '{size}', steps = {steps}}}]\n" + (f"fault = [{faults}]\n" if faults else ""))


CASES = {
    "ring, healthy": case("ring"),
    "ring, a blackhole": case("ring", BLACKHOLE),
    "`auto`, healthy": case("auto"),
    "`auto`, a blackhole": case("auto", BLACKHOLE),
    "`auto`, four faults": case("auto", FOUR_FAULTS),
    "`auto`, a spine dies": case("auto", "{kind = 'kill', node = 'spine1', at = '700us'}"),
    "`auto` of 4 MiB, a blackhole": case("auto", BLACKHOLE, "4MiB", 6),
}
NETWORKS = {"ECMP": ("", "ecmp"), "plain IP": ("[hashing]\n", "weft"), "SRv6": ("", "weft")}


def worst_slowdown(weft: str, scenario: str, policy: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        file, result = Path(folder, "case.toml"), Path(folder, "result.json")
        file.write_text(scenario)
        subprocess.run([weft, "sim", file, "--policy", policy, "--threads", "1", "--json", result],
                       check=True, stdout=subprocess.DEVNULL)
        steps = json.loads(result.read_text())["jobs"][0]["steps"]
    return f"{max(step['seconds'] / step['ideal_s'] for step in steps):.2f}"


def main(weft: str) -> None:
    print("| |", " | ".join(NETWORKS), "|\n|---|---|---|---|")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rows = {name: [pool.submit(worst_slowdown, weft, text + table, policy) for table, policy in NETWORKS.values()]
                for name, text in CASES.items()}
        for name, cells in rows.items():
            print(f"| {name} |", " | ".join(cell.result() for cell in cells), "|", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
