#!/usr/bin/python3
"""Times an all-reduce between two hosts under Weft, Gloo and bare sockets, on the same cores.
Exits 1 if Weft misses a limit. Needs root, for network namespaces. See README.md."""
import argparse
import contextlib
import dataclasses
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

sys.dont_write_bytecode = True  # They would belong to root.

from compare import NOMINAL_MBPS, ROOT, size_in_bytes
from measures import stolen_seconds
from namespaces import Fabric, run
from rivals import compile_rank, finished_steps

LARGEST_SMALL = 64 << 10
PATIENCE_S = 120
LINE = "{:>9} {:>5} {:<8} {:>9} {:>9} {:>9} {:>5} {:>6} {:>9} {:>5} {:>4} {:>6} {}"


@dataclasses.dataclass
class Case:
    size: int
    cores: int  # Of each host.
    runs: dict[str, list[float]] = dataclasses.field(default_factory=dict)  # Median steps, in s.
    core_seconds: float = 0
    stolen_seconds: float = 0

    def targets(self) -> dict[str, tuple[float, float]]:
        """For each kind of memory, the limit and the aim of Weft's time over Gloo's."""
        if self.size <= LARGEST_SMALL:
            return {"shared": (0.8, 0.4)}
        return {"shared": (0.85, 0.7), "ordinary": (1.3, 1.0)}

    def steps(self) -> int:
        return min(max((256 << 20) // self.size, 4), 1000)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--sizes", nargs="+", type=size_in_bytes, default=[8, 4 << 10, 64 << 10, 25 << 20, 256 << 20],
        help="such as 4KiB 25MiB")
    add("--cores", nargs="+", type=int, default=[1, 2], help="for each host, of those that this may use")
    add("--payload", type=size_in_bytes, default=8896, help="of Weft's packets and the floor's")
    add("--repeat", type=int, default=3, help="runs of each, in turn")
    add("--weft", type=Path, default=ROOT / "build/weft", help="the program, with libweft beside it")
    parser.set_defaults(leaves=2, spines=8, hosts_per_leaf=1, mbps=NOMINAL_MBPS, unshaped=True, down=0,
                        rehash=False, congestion_control="cubic")
    options = parser.parse_args()
    if min(*options.cores, options.repeat, min(options.sizes) // 4) < 1 or options.payload % 16:
        parser.error("counts must be positive, sizes at least 4B, and the payload a multiple of 16B")
    if (needed := 2 * max(*options.cores, 2)) > len(os.sched_getaffinity(0)):
        parser.error(f"this needs {needed} cores")
    return options


def cores_of(host: int, count: int) -> list[int]:
    return sorted(os.sched_getaffinity(0))[-2 * count:][host * count:][:count]


def pin_daemon(fabric: Fabric, host: int) -> None:
    """Its lanes have each taken one of these cores already, and keep it."""
    cores = set(cores_of(host, fabric.lanes))
    process = int(run("pgrep", "--parent", fabric.launcher.pid, "--full", rf"\bhost{host}\b"))
    for thread in map(int, os.listdir(f"/proc/{process}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, os.sched_getaffinity(thread) & cores)


def start_fabric(stack: contextlib.ExitStack, options: argparse.Namespace, cores: int) -> Fabric:
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores_of(0, cores) + cores_of(1, cores))
    arguments = ["--payload", f"{options.payload}B", "--mtu", 9000]
    fabric: Fabric = stack.enter_context(Fabric(options, lanes=cores, arguments=arguments))
    os.sched_setaffinity(0, allowed)
    for host in 0, 1:
        pin_daemon(fabric, host)
    return fabric


def time_ranks(case: Case, fabric: Fabric, program: Path, arguments: list[list[object]],
               least_cores: int = 1) -> float:
    """The median step of one run. Each rank's `arguments` follow those that all programs take."""
    each = max(case.cores, least_cores)
    cores = cores_of(0, each) + cores_of(1, each)
    began, stolen = time.monotonic(), stolen_seconds(cores)
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ranks = []
        for host, own in enumerate(arguments):
            ranks.append(stack.enter_context(subprocess.Popen(fabric.inside(
                f"host{host}", "taskset", "-c", ",".join(map(str, cores_of(host, each))),
                program, work, case.size, case.steps(), host, *own))))
            stack.callback(ranks[-1].kill)
        if any(rank.wait(PATIENCE_S) for rank in ranks):
            sys.exit(f"{program.name} failed")
        steps = finished_steps(work, 2)
    if not all(correct for _, correct in steps):
        sys.exit(f"{program.name} gave a wrong sum of {case.size} bytes")
    case.core_seconds += (time.monotonic() - began) * len(cores)
    case.stolen_seconds += stolen_seconds(cores) - stolen
    return float(median(seconds for seconds, _ in steps[1:]))


def time_weft(case: Case, fabric: Fabric, programs: Path) -> dict[str, float]:
    return {memory: time_ranks(case, fabric, programs / "weft_rank",
                               [[memory, fabric.directory / f"host{host}/socket"] for host in (0, 1)])
            for memory in case.targets()}


def time_peers(case: Case, fabric: Fabric, programs: Path, payload: int) -> dict[str, float]:
    addresses = fabric.addresses

    def time_gloo(algorithm: str, instances: int, least_cores: int = 1) -> float:
        return time_ranks(case, fabric, programs / "gloo_rank",
                          [[2, algorithm, address, instances] for address in addresses], least_cores)

    # Gloo's two threads spin while they wait for each other, so on one core a small step can take a
    # whole time slice of 4 ms. Beating that would mean nothing, so each thread gets a core.
    return {"gloo": time_gloo("ring-apart", 1, least_cores=2) if case.size <= LARGEST_SMALL
            else min(time_gloo("ring", instances) for instances in {1, case.cores}),
            "floor": time_ranks(case, fabric, ROOT / "build/floor_rank",
                                [[*pair, case.cores, payload] for pair in (addresses, addresses[::-1])])}


def show(case: Case, memory: str) -> bool:
    """Prints a row, and returns whether it keeps its limit."""
    limit, aim = case.targets()[memory]
    weft, gloo, floor = (median(case.runs[name]) for name in (memory, "gloo", "floor"))
    ratios = [ours / theirs for ours, theirs in zip(case.runs[memory], case.runs["gloo"])]
    print(LINE.format(case.size, case.cores, memory, *(f"{1e3 * each:.3f}" for each in (weft, gloo, floor)),
                      f"{8e-9 * case.size / weft:.1f}", f"{weft / gloo:.2f}",
                      f"{min(ratios):.2f}-{max(ratios):.2f}", limit, aim,
                      f"{case.stolen_seconds / case.core_seconds:.1%}",
                      "MISSED" if weft / gloo > limit else "").rstrip(), flush=True)
    return weft / gloo <= limit


def main() -> int:
    options = parse_options()
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(1))  # Unwind, so that the namespaces are removed.
    kept = []
    with contextlib.ExitStack() as outer:
        programs, library = Path(outer.enter_context(tempfile.TemporaryDirectory())), options.weft.resolve().parent
        compile_rank(programs, "gloo_rank", "-lgloo")
        compile_rank(programs, "weft_rank", f"-I{ROOT}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lweft")
        # The peers' fabric has daemons too, which are idle and are not held to the measured cores.
        theirs = outer.enter_context(Fabric(options, lanes=1, arguments=["--mtu", 9000]))
        theirs.add_ecmp()
        print(LINE.format("bytes", "cores", "memory", "Weft ms", "Gloo ms", "floor ms", "Gb/s", "x Gloo",
                          "range", "limit", "aim", "stolen", "").rstrip())
        for case in (Case(size, cores) for cores in options.cores for size in options.sizes):
            for _ in range(options.repeat):
                with contextlib.ExitStack() as inner:
                    times = time_weft(case, start_fabric(inner, options, case.cores), programs)
                for name, seconds in (times | time_peers(case, theirs, programs, options.payload)).items():
                    case.runs.setdefault(name, []).append(seconds)
            kept += [show(case, memory) for memory in case.targets()]
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
