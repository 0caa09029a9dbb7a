#!/usr/bin/env python3
"""Times PyTorch's tiny all-reduce between two hosts, in each of the ways to wait for it.

Run it with the interpreter and the package that `./dev python` leaves: PYTHONPATH=build/python.
It prints medians in microseconds for each call: its time, and the processor time of its rank.
"""
import argparse
import statistics
import subprocess
import tempfile
import time
from os import environ
from typing import Any, Callable

import torch
import torch.distributed as dist

IN_FLIGHT = 16


def ways_to_call(backend: str) -> dict[str, Callable[[], object]]:
    """Each makes IN_FLIGHT calls."""
    group: Any = dist.new_group(backend=backend)
    tensors = [torch.zeros(2) for _ in range(IN_FLIGHT)]

    def start(tensor: torch.Tensor) -> dist.Work:
        return dist.all_reduce(tensor, group=group, async_op=True)

    return {
        "blocking": lambda: [dist.all_reduce(each, group=group) for each in tensors],
        "wait": lambda: [start(each).wait() for each in tensors],
        "future": lambda: [start(each).get_future().wait() for each in tensors],
        "many": lambda: [work.wait() for work in [start(each) for each in tensors]],
    }


def measure(calls: Callable[[], object], turns: int) -> tuple[float, float]:
    dist.barrier()
    began, used = time.perf_counter(), time.process_time()
    for _ in range(turns):
        calls()
    scale = 1e6 / turns / IN_FLIGHT
    return scale * (time.perf_counter() - began), scale * (time.process_time() - used)


def be_a_rank(rank: int, folder: str, options: argparse.Namespace) -> None:
    environ.update(WEFT_SOCKET=f"{folder}/host{rank}/socket", GLOO_SOCKET_IFNAME="lo")
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    ways = {f"{backend} {way}": calls for backend in options.backends
            for way, calls in ways_to_call(backend).items()}
    rounds = [[measure(calls, options.turns) for calls in ways.values()] for _ in range(options.rounds)]
    for name, samples in zip(ways, zip(*rounds)) if rank == 0 else []:
        took, used = map(statistics.median, zip(*samples))
        print(f"{name:14} {took:6.1f} us, processor {used:6.1f} us")
    dist.barrier()
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weft", default="build/weft")
    parser.add_argument("--backends", nargs="+", default=["gloo", "weft"])
    parser.add_argument("--switches", default="kernel", help="these need root, and `process` does not")
    parser.add_argument("--turns", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = f"{scratch}/fabric"
        shape = f"--leaves 2 --spines 2 --hosts-per-leaf 1 --unshaped --link-rate 20Gbps --switches {options.switches}"
        try:
            subprocess.run([options.weft, "up", "--fabric", folder, *shape.split()], check=True, stdout=subprocess.DEVNULL)
            torch.multiprocessing.spawn(be_a_rank, (folder, options), nprocs=2)
        finally:
            subprocess.run([options.weft, "down", "--fabric", folder], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
