#!/usr/bin/python3
"""Times an all-reduce between two hosts with one rank each, and with several, which have cores of their own.
Exits 1 if several take more than 1.6 times as long. Needs root, for network namespaces. See README.md."""
import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median

sys.dont_write_bytecode = True  # They would belong to root.

from compare import NOMINAL_MBPS, ROOT, size_in_bytes
from datapath import PATIENCE_S, SWITCHES, Case, start_fabric
from namespaces import Fabric, run
from rivals import compile_rank, finished_steps

LIMIT = 1.6
LINE = "{:<7} {:>9} {:>5} {:<8} {:>5} {:>9} {:>9} {:>5} {:>9} {}"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--nics", nargs="+", choices=SWITCHES, default=list(SWITCHES))
    add("--sizes", nargs="+", type=size_in_bytes, default=[200 << 20], help="of each rank's tensor")
    add("--lanes", nargs="+", type=int, default=[1, 2, 4], help="each has a core")
    add("--ranks", nargs="+", type=int, default=[8], help="of each host")
    add("--memory", nargs="+", choices=["shared", "ordinary"], default=["shared", "ordinary"])
    add("--rank-cores", type=int, default=8, help="for each host's ranks together, or 0 for the lanes' own")
    add("--weft", type=Path, default=ROOT / "build/weft", help="the program, with libweft beside it")
    add("--no-roofline", action="store_true")
    parser.set_defaults(leaves=2, spines=8, hosts_per_leaf=1, mbps=NOMINAL_MBPS, unshaped=True, payload=8896)
    options = parser.parse_args()
    needed = 2 * (max(options.lanes) + options.rank_cores) + ("dpdk" in options.nics)
    if needed > len(os.sched_getaffinity(0)):
        parser.error(f"these rows need {needed} cores")
    return options


def time_ranks(fabric: Fabric, program: Path, size: int, memory: str, ranks: int, cores: list[list[int]]) -> float:
    """The median of the later steps, when tensors have moved into huge pages. `ranks` and `cores` are for each host."""
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        steps = min(max((256 << 20) // size, 10), 200)
        processes = []
        for rank in range(2 * ranks):
            host = rank // ranks
            command = ["taskset", "-c", ",".join(map(str, cores[host])), program, work, size, steps, rank, memory,
                       fabric.directory / f"host{host}/socket", "auto", *[0] * ranks, *[1] * ranks]
            processes.append(stack.enter_context(subprocess.Popen([str(word) for word in command])))
            stack.callback(processes[-1].kill)
        if any(each.wait(PATIENCE_S) for each in processes):
            sys.exit(f"{program.name} failed")
        results = finished_steps(work, 2 * ranks)
    if not all(correct for _, correct in results):
        sys.exit(f"{program.name} gave a wrong sum of {size} bytes")
    return float(median(seconds for seconds, _ in results[len(results) // 2:]))


def show_rows(options: argparse.Namespace, program: Path, nic: str, lanes: int) -> bool:
    """Returns whether they keep the limit."""
    allowed, each = sorted(os.sched_getaffinity(0)), options.rank_cores
    pool, count = (allowed[:2 * each], each) if each else (allowed[-2 * lanes:], lanes)
    cores, ratios = [pool[:count], pool[count:]], []
    with contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, allowed[2 * each:])
        fabric = start_fabric(stack, options, Case(nic, 0, lanes))
        os.sched_setaffinity(0, allowed)
        for size in options.sizes:
            for memory in options.memory:
                one = time_ranks(fabric, program, size, memory, 1, cores)
                for ranks in options.ranks:
                    many = time_ranks(fabric, program, size, memory, ranks, cores)
                    least = "" if options.no_roofline else run(
                        "taskset", "-c", ",".join(map(str, pool)), ROOT / "build/ranks_roofline", size, ranks, memory)
                    ratios.append(many / one)
                    print(LINE.format(nic, size, lanes, memory, ranks, f"{1e3 * one:.2f}", f"{1e3 * many:.2f}", f"{many / one:.2f}",
                                      least and f"{1e3 * float(least):.2f}", "MISSED" * (many / one > LIMIT)).rstrip(), flush=True)
    return max(ratios) <= LIMIT


def main() -> int:
    options = parse_options()
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(1))  # Unwind, so that the namespaces are removed.
    with tempfile.TemporaryDirectory() as programs:
        library = options.weft.resolve().parent
        compile_rank(Path(programs), "weft_rank", f"-I{ROOT}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lweft")
        print(LINE.format("NIC", "bytes", "lanes", "memory", "ranks", "one, ms", "all, ms", "ratio", "roofline", "").rstrip())
        kept = [show_rows(options, Path(programs, "weft_rank"), nic, lanes) for nic in options.nics for lanes in options.lanes]
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
