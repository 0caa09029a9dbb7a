#!/usr/bin/python3
"""Times an all-reduce between two hosts under Weft, Gloo and no protocol at all, on the same cores.
Exits 1 if Weft misses a limit. Needs root, for network namespaces. See README.md."""
import argparse
import contextlib
import dataclasses
import os
import re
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
from rivals import compile_rank, compile_weft_rank, finished_steps

LARGEST_SMALL = 64 << 10
PATIENCE_S = 120
LINE = "{:<7} {:>9} {:>5} {:<8} {:>9} {:>9} {:>9} {:>5} {:>5} {:>5} {:>9} {:>5} {:>4} {:>6} {}"
SWITCHES = {"sockets": "kernel", "dpdk": "memory"}
MANY_CORES = 8
# Sizes, and cores of each host.
USUAL_ROWS = {"sockets": ([8, 4 << 10, 64 << 10, 25 << 20, 256 << 20], [1, 2]), "dpdk": ([256 << 20], [1, MANY_CORES])}


@dataclasses.dataclass
class Case:
    nic: str
    size: int
    cores: int  # Of each host.
    runs: dict[str, list[float]] = dataclasses.field(default_factory=dict)  # Median steps, in s.
    core_seconds: float = 0
    stolen_seconds: float = 0

    def yardstick(self) -> str:
        return "floor" if self.nic == "dpdk" and self.cores >= MANY_CORES else "gloo"

    def targets(self) -> dict[str, tuple[float, float]]:
        """For each kind of memory, the limit and the aim of Weft's time over the yardstick's."""
        if self.nic == "dpdk" and self.size > LARGEST_SMALL:
            return {"shared": (1.6, 1.2), "ordinary": (3.0, 2.06)} if self.yardstick() == "floor" else {"shared": (0.5, 0.35)}
        if self.size <= LARGEST_SMALL:
            return {"shared": (0.8, 0.4)}
        return {"shared": (0.85, 0.7), "ordinary": (1.3, 1.0)}

    def steps(self) -> int:
        """Enough for the median to come after Weft's tensors have moved into huge pages."""
        return min(max((256 << 20) // self.size, 8, self.cores), 1000)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--nics", nargs="+", choices=USUAL_ROWS, default=list(USUAL_ROWS), help="of Weft")
    add("--sizes", nargs="+", type=size_in_bytes, default=[], help="such as 4KiB 25MiB, for other rows than the usual")
    add("--cores", nargs="+", type=int, default=[], help="likewise: for each host, of those that this may use")
    add("--payload", type=size_in_bytes, default=8896, help="of Weft's packets and the floor's")
    add("--repeat", type=int, default=3, help="runs of each, in turn")
    add("--weft", type=Path, default=ROOT / "build/weft", help="the program, with libweft beside it")
    parser.set_defaults(leaves=2, spines=8, hosts_per_leaf=1, mbps=NOMINAL_MBPS, unshaped=True, down=0,
                        rehash=False, congestion_control="cubic")
    options = parser.parse_args()
    if min(*options.cores, options.repeat, 1, *(size // 4 for size in options.sizes)) < 1 or options.payload % 16:
        parser.error("counts must be positive, sizes at least 4B, and the payload a multiple of 16B")
    options.cases = [Case(nic, size, cores) for nic in options.nics for cores in options.cores or USUAL_ROWS[nic][1]
                     for size in options.sizes or USUAL_ROWS[nic][0]]
    needed = max(max(2 * case.cores + (case.nic == "dpdk"), 4) for case in options.cases)
    if needed > len(os.sched_getaffinity(0)):
        parser.error(f"these rows need {needed} cores; choose others with --cores or --nics")
    return options


def cores_of(host: int, count: int) -> list[int]:
    return sorted(os.sched_getaffinity(0))[-2 * count:][host * count:][:count]


def process_of(fabric: Fabric, node: str) -> int:
    return int(run("pgrep", "--parent", fabric.launcher.pid, "--full", rf"\b{node}\b"))


def pin_daemon(fabric: Fabric, host: int) -> None:
    """Each lane gets a core of its own."""
    cores, process = cores_of(host, fabric.lanes), process_of(fabric, f"host{host}")
    for thread in Path(f"/proc/{process}/task").iterdir():
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            lane = re.fullmatch(r"lane(\d+)\n", (thread / "comm").read_text())
            os.sched_setaffinity(int(thread.name), [cores[int(lane[1])]] if lane else cores)
    os.sched_setaffinity(process, cores[:1])


def start_fabric(stack: contextlib.ExitStack, options: argparse.Namespace, case: Case) -> Fabric:
    allowed, measured = os.sched_getaffinity(0), cores_of(0, case.cores) + cores_of(1, case.cores)
    os.sched_setaffinity(0, measured)
    if case.nic == "dpdk":
        options = argparse.Namespace(**vars(options) | {"mbps": 400_000})
    fabric: Fabric = stack.enter_context(Fabric(options, lanes=case.cores, switches=SWITCHES[case.nic],
                                                arguments=["--payload", f"{options.payload}B", "--mtu", 9000]))
    os.sched_setaffinity(0, allowed)
    if case.nic == "dpdk":  # It does the work of adapters and switches.
        os.sched_setaffinity(process_of(fabric, "plane0"), allowed - set(measured))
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
                               [[memory, fabric.directory / f"host{host}/socket", "auto", 0, 1] for host in (0, 1)])
            for memory in case.targets()}


def time_peers(case: Case, fabric: Fabric, programs: Path, payload: int) -> dict[str, float]:
    addresses = fabric.addresses

    def time_gloo(algorithm: str, instances: int, least_cores: int = 1) -> float:
        return time_ranks(case, fabric, programs / "gloo_rank",
                          [[2, algorithm, address, instances] for address in addresses], least_cores)

    def time_floor() -> float:
        if case.nic == "sockets":
            return time_ranks(case, fabric, ROOT / "build/floor_rank",
                              [[*pair, case.cores, payload] for pair in (addresses, addresses[::-1])])
        cores = ",".join(map(str, cores_of(0, case.cores) + cores_of(1, case.cores)))
        return float(run("taskset", "-c", cores, ROOT / "build/roofline", case.size, case.cores, payload))

    # Gloo's two threads spin while they wait for each other, so on one core a small step can take a
    # whole time slice of 4 ms. Beating that would mean nothing, so each thread gets a core.
    return {"gloo": time_gloo("ring-apart", 1, least_cores=2) if case.size <= LARGEST_SMALL
            else min(time_gloo("ring", instances) for instances in {1, case.cores}),
            "floor": time_floor()}


def show(case: Case, memory: str) -> bool:
    """Prints a row, and returns whether it keeps its limit."""
    limit, aim = case.targets()[memory]
    weft, gloo, floor = (median(case.runs[name]) for name in (memory, "gloo", "floor"))
    ratios = [ours / theirs for ours, theirs in zip(case.runs[memory], case.runs[case.yardstick()])]
    ratio = weft / median(case.runs[case.yardstick()])
    print(LINE.format(case.nic, case.size, case.cores, memory, *(f"{1e3 * each:.3f}" for each in (weft, gloo, floor)),
                      f"{8e-9 * case.size / weft:.1f}", case.yardstick(), f"{ratio:.2f}",
                      f"{min(ratios):.2f}-{max(ratios):.2f}", limit, aim,
                      f"{case.stolen_seconds / case.core_seconds:.1%}",
                      "MISSED" if ratio > limit else "").rstrip(), flush=True)
    return ratio <= limit


def main() -> int:
    options = parse_options()
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(1))  # Unwind, so that the namespaces are removed.
    kept = []
    with contextlib.ExitStack() as outer:
        programs = Path(outer.enter_context(tempfile.TemporaryDirectory()))
        compile_rank(programs, "gloo_rank", "-lgloo")
        compile_weft_rank(programs, options.weft)
        # The peers' fabric has daemons too, which are idle and are not held to the measured cores.
        theirs = outer.enter_context(Fabric(options, lanes=1, arguments=["--mtu", 9000]))
        theirs.add_ecmp()
        print(LINE.format("NIC", "bytes", "cores", "memory", "Weft ms", "Gloo ms", "floor ms", "Gb/s", "over",
                          "ratio", "range", "limit", "aim", "stolen", "").rstrip())
        for case in options.cases:
            for _ in range(options.repeat):
                with contextlib.ExitStack() as inner:
                    times = time_weft(case, start_fabric(inner, options, case), programs)
                for name, seconds in (times | time_peers(case, theirs, programs, options.payload)).items():
                    case.runs.setdefault(name, []).append(seconds)
            kept += [show(case, memory) for memory in case.targets()]
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
