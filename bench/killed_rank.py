#!/usr/bin/env python3
"""Times how long the others take to finish a step after one rank's process is killed, and what a step costs.

    bench/killed_rank.py build/weft [HOSTS]      # with the Python package installed
"""
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from multiprocessing.queues import SimpleQueue
from pathlib import Path
from typing import Callable

import numpy

import weft

KILLS, CALLS = 7, 100


def seconds_for(call: Callable[[], object]) -> float:
    began = time.monotonic()
    for _ in range(CALLS):
        call()
    return (time.monotonic() - began) / CALLS


def play(fabric: Path, group_id: bytes, rank: int, hosts: int, victim: int, reports: SimpleQueue) -> None:
    with weft.connect(fabric / f"host{rank}/socket") as client, client.join(group_id, rank, range(hosts), timeout=1800) as group:
        tensor = numpy.zeros(256, numpy.float32)
        group.step(tensor)
        plain, step = seconds_for(lambda: group.allreduce(tensor).wait()), seconds_for(lambda: group.step(tensor))
        if rank == victim:
            time.sleep(0.05)
        else:
            assert group.step(tensor).lost == [victim]
        reports.put((rank, time.monotonic(), plain, step))
        if rank == victim:
            os.kill(os.getpid(), signal.SIGKILL)


def measure(fabric: Path, hosts: int, victim: int) -> tuple[float, float, float]:
    reports: SimpleQueue = multiprocessing.SimpleQueue()
    group_id = os.urandom(16)
    ranks = [multiprocessing.Process(target=play, args=(fabric, group_id, rank, hosts, victim, reports)) for rank in range(hosts)]
    for each in ranks:
        each.start()
    _, times, plain, step = zip(*sorted(reports.get() for _ in ranks))
    for each in ranks:
        each.join()
    return max(times) - times[victim], plain[0], step[0]


def main() -> None:
    program, hosts = sys.argv[1], int((sys.argv[2:] or ["8"])[0])
    with tempfile.TemporaryDirectory() as folder:
        fabric = Path(folder, "fabric")
        subprocess.run([program, "up", "--fabric", fabric, "--leaves", "2", "--spines", "2", "--hosts-per-leaf",
                        str(-(-hosts // 2)), "--unshaped", "--link-rate", "10Gbps"], check=True, stdout=subprocess.DEVNULL)
        try:
            for victim in 0, hosts - 1:
                recovery, plain, step = zip(*(measure(fabric, hosts, victim) for _ in range(KILLS)))
                print(f"rank {victim} of {hosts} is killed: {statistics.median(recovery) * 1e3:.1f} ms, at worst {max(recovery) * 1e3:.1f}; "
                      f"an all-reduce of 1 KiB {statistics.median(plain) * 1e6:.0f} us, a step {statistics.median(step) * 1e6:.0f} us")
        finally:
            subprocess.run([program, "down", "--fabric", fabric], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
