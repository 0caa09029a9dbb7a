#!/usr/bin/python3
"""Times an all-reduce under Weft and Gloo over a plain Linux bridge, where the processor is the limit.
Exits 1 if Weft misses a limit. Needs root, for network namespaces. See README.md."""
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

from compare import ROOT, size_in_bytes
from ip_fabric import ip_fabric
from namespaces import run
from rivals import compile_rank, compile_weft_rank, finished_steps

LIMITS = {9000: 1.0, 1500: 1.3}  # Of Weft's time over Gloo's, by MTU.
PATIENCE_S = 120
LINE = "{:>5} {:<8} {:>8} {:>8} {:>5} {:>9} {:>5} {}"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--hosts", type=int, default=4, help="on the bridge")
    add("--cores", type=int, default=2, help="of each host")
    add("--mtus", nargs="+", type=int, choices=LIMITS, default=list(LIMITS), help="of the links")
    add("--size", type=size_in_bytes, default=25 << 20, help="of the tensor")
    add("--steps", type=int, default=20, help="timed steps, after one warm-up")
    add("--repeat", type=int, default=3, help="runs of each, in turn")
    add("--weft", type=Path, default=ROOT / "build/weft", help="the program, with the daemon and libweft beside it")
    options = parser.parse_args()
    if options.hosts < 2 or min(options.cores, options.steps, options.repeat) < 1:
        parser.error("give at least 2 hosts, and positive counts")
    if options.hosts * options.cores > len(os.sched_getaffinity(0)):
        parser.error(f"that needs {options.hosts * options.cores} cores")
    return options


def new_namespace(stack: contextlib.ExitStack) -> str:
    """Returns its path. It lasts as long as the stack."""
    holder = stack.enter_context(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read nothing"],
                                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert holder.stdout
    holder.stdout.readline()
    return f"/proc/{holder.pid}/ns/net"


def build_bridge(stack: contextlib.ExitStack, options: argparse.Namespace, mtu: int) -> dict[str, list[str]]:
    """Each host's address, and the command that runs another in it and on its cores."""
    bridge = ["nsenter", f"--net={new_namespace(stack)}", "ip", "-batch", "-"]
    run(*bridge, stdin=f"link add bridge0 mtu {mtu} up type bridge\n")
    hosts = {}
    for host in range(options.hosts):
        path, address = new_namespace(stack), f"10.0.0.{host + 1}"
        cores = sorted(os.sched_getaffinity(0))[host * options.cores:][:options.cores]
        hosts[address] = ["nsenter", f"--net={path}", "taskset", "-c", ",".join(map(str, cores))]
        run(*bridge, stdin=f"link add port{host} mtu {mtu} master bridge0 up type veth peer name eth0 mtu {mtu} netns {path}\n")
        run(*hosts[address], "ip", "-batch", "-", stdin=f"link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0\n")
    return hosts


def time_ranks(options: argparse.Namespace, hosts: dict[str, list[str]], program: Path, arguments: list[list[object]]) -> float:
    """The median step of one run. Each rank's `arguments` follow those that all programs take."""
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ranks = []
        for rank, (enter, own) in enumerate(zip(hosts.values(), arguments, strict=True)):
            command = [*enter, program, work, options.size, options.steps, rank, *own]
            ranks.append(stack.enter_context(subprocess.Popen(list(map(str, command)))))
            stack.callback(ranks[-1].kill)
        if any(rank.wait(PATIENCE_S) for rank in ranks):
            sys.exit(f"{program.name} failed")
        steps = finished_steps(work, len(hosts))
    if not all(correct for _, correct in steps):
        sys.exit(f"{program.name} gave a wrong sum")
    return float(median(seconds for seconds, _ in steps[1:]))


def one_round(options: argparse.Namespace, hosts: dict[str, list[str]], programs: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder, ip_fabric(options.weft, Path(folder), hosts) as sockets:
        times = {memory: time_ranks(options, hosts, programs / "weft_rank",
                                    [[memory, socket, "auto", *range(len(hosts))] for socket in sockets])
                 for memory in ("shared", "ordinary")}
    return times | {"gloo": time_ranks(options, hosts, programs / "gloo_rank", [[len(hosts), "ring", address, 1] for address in hosts])}


def show(mtu: int, memory: str, rounds: list[dict[str, float]]) -> bool:
    """Prints a row, and returns whether it keeps its limit."""
    weft, gloo = (median(times[name] for times in rounds) for name in (memory, "gloo"))
    ratios = [times[memory] / times["gloo"] for times in rounds]
    is_kept = weft / gloo <= LIMITS[mtu]
    print(LINE.format(mtu, memory, f"{1e3 * weft:.2f}", f"{1e3 * gloo:.2f}", f"{weft / gloo:.2f}",
                      f"{min(ratios):.2f}-{max(ratios):.2f}", LIMITS[mtu], "" if is_kept else "MISSED").rstrip(), flush=True)
    return is_kept


def main() -> int:
    options = parse_options()
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(1))  # Unwind, so that the namespaces are removed.
    kept = []
    with tempfile.TemporaryDirectory() as folder:
        programs = Path(folder)
        compile_rank(programs, "gloo_rank", "-lgloo")
        compile_weft_rank(programs, options.weft)
        print(LINE.format("MTU", "memory", "Weft ms", "Gloo ms", "ratio", "range", "limit", "").rstrip())
        for mtu in options.mtus:
            with contextlib.ExitStack() as stack:
                hosts = build_bridge(stack, options, mtu)
                rounds = [one_round(options, hosts, programs) for _ in range(options.repeat)]
            kept += [show(mtu, memory, rounds) for memory in ("shared", "ordinary")]
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
