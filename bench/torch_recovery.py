#!/usr/bin/env python3
"""Times how soon a PyTorch job goes on: DDP after a loss, and _reconfigure over Weft and over Gloo.

    ./dev python --prepare
    PYTHONPATH=build/python ~/.cache/weft/torch/bin/python bench/torch_recovery.py
"""
import argparse
import contextlib
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Iterable

ROOT = Path(__file__).resolve().parent.parent
sys.path += [str(ROOT / "tests/system"), str(ROOT / "tests/python")]
from elastic_jobs import ElasticRanks  # noqa: E402
from fabrics import Fabric  # noqa: E402
from jobs import Job  # noqa: E402

HOSTS = [0, 1, 2, 3]
UNREACHABLE_SECONDS = 5


def show(what: str, seconds: Iterable[float]) -> None:
    times = sorted(1e3 * each for each in seconds)
    print(f"{what}: {statistics.median(times):.1f} ms ({times[0]:.1f} to {times[-1]:.1f})", flush=True)


def time_ddp(fabric: Fabric, folder: Path, runs: int) -> None:
    job = ElasticRanks(fabric, folder, HOSTS, WEFT_UNREACHABLE_TIMEOUT=str(UNREACHABLE_SECONDS))

    def lose_the_last(is_silent: bool) -> float:
        job.wait_for_a_step_of(0, 1, 2, len(job.processes) - 1)
        began = time.monotonic()
        if is_silent:
            fabric.run("fault", "down", "host3-leaf1")
        job.processes[-1].send_signal(signal.SIGKILL)
        job.wait_for_a_step_of(0, 1, 2)
        took = time.monotonic() - began
        fabric.run("fault", "heal")
        job.add(3)
        return took - is_silent * UNREACHABLE_SECONDS

    show("from a process's death to DDP's next step", (lose_the_last(False) for _ in range(runs)))
    show("from giving a silent host up to DDP's next step", (lose_the_last(True) for _ in range(runs)))


def reconfigure_often(backend: str) -> None:
    """By turns with and without the last rank."""
    import torch
    import torch.distributed as dist

    rank = int(os.environ["RANK"])
    store = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]), len(HOSTS), rank == 0)
    dist.init_process_group(backend, store=store, rank=rank, world_size=len(HOSTS), enable_reconfigure=True)
    times = []
    for uuid in range(41):
        size = len(HOSTS) - uuid % 2
        if rank < size:
            store.set(f"{uuid}/{rank}", dist._get_reconfigure_handle())
            handles = [store.get(f"{uuid}/{each}").decode() for each in range(size)]
            began = time.perf_counter()
            dist._reconfigure(uuid, handles).wait()
            took = torch.tensor(time.perf_counter() - began)
            dist.all_reduce(took, dist.ReduceOp.MAX)
            times.append(took.item())
    show(f"_reconfigure over {backend}", times[1:])
    dist.destroy_process_group()  # Or Gloo's threads may abort the exit.


if __name__ == "__main__" and "RANK" in os.environ:
    reconfigure_often(sys.argv[1])
elif __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--weft", type=Path, default=ROOT / "build/weft")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        fabric = Fabric(options.weft, Path(scratch, "fabric"))
        try:
            fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2, "--unshaped", "--link-rate", "10Gbps")
            for name in "weft", "gloo":
                print(Job(fabric, Path(scratch, name)).start_ranks(HOSTS, __file__, name).succeed().output(0), end="")
            time_ddp(fabric, Path(scratch, "ddp"), options.runs)
        finally:
            with contextlib.redirect_stdout(None):  # It prints every node's log.
                fabric.close()
