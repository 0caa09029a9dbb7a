"""Starts the ranks of a PyTorch job on a fabric's hosts."""
import socket
import sys
import time
from pathlib import Path
from typing import Sequence

from fabrics import Fabric, wait_for

_reservations = []


def free_port():
    """It stays bound, or another test could be given it while this one's server imports PyTorch."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _reservations.append(reservation)
    return reservation.getsockname()[1]


class Job:
    """Python processes on several hosts, each writing to a file."""

    def __init__(self, fabric, directory):
        self.fabric = fabric
        self.directory = directory
        self.processes = []
        directory.mkdir()

    def start(self, host, *arguments, **variables):
        environment = self.fabric.environment(host) | {
            "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", **variables}
        with open(self.directory / str(len(self.processes)), "w") as log:
            self.processes.append(self.fabric.spawn(
                sys.executable, *arguments, env=environment, stdout=log, stderr=log))

    def start_ranks(self, hosts, *script):
        """With no torchrun, which would stop the survivors of a failure before they could speak."""
        port = str(free_port())
        for rank, host in enumerate(hosts):
            self.start(host, *script, RANK=str(rank), WORLD_SIZE=str(len(hosts)), LOCAL_RANK="0",
                       MASTER_ADDR="127.0.0.1", MASTER_PORT=port)
        return self

    def start_torchrun(self, ranks_by_host, *script, restarts=0):
        port = free_port()
        for node, (host, ranks) in enumerate(ranks_by_host.items()):
            self.start(host, "-m", "torch.distributed.run", f"--nnodes={len(ranks_by_host)}",
                       f"--node-rank={node}", f"--nproc-per-node={ranks}",
                       f"--max-restarts={restarts}", "--master-addr=127.0.0.1",
                       f"--master-port={port}", *script)
        return self

    def output(self, index):
        return (self.directory / str(index)).read_text()

    def losses(self):
        lines = [line.split() for line in self.output(0).splitlines() if line.startswith("step ")]
        return {int(words[1]): float(words[3]) for words in lines if len(words) == 4}

    def wait_for_step(self, step):
        while step not in self.losses():
            assert self.processes[0].poll() is None, self.output(0)
            time.sleep(0.02)

    def succeed(self):
        for index, process in enumerate(self.processes):
            assert process.wait() == 0, self.output(index)
        return self


def start_case(fabric: Fabric, folder: Path, script: str, case: str, hosts: Sequence[int] = (0, 2)) -> Job:
    """For a script that uses ranks/this_rank.py."""
    return Job(fabric, folder / "job").start_ranks(hosts, Path(__file__).parent / f"ranks/{script}.py", case, folder)


def await_ranks(job: Job, folder: Path) -> None:
    wait_for(lambda: len(list(folder.glob("ready *"))) == len(job.processes), "all ranks")


def succeed(job):
    """The ranks' own timeout is half an hour, so one that is still there has not been told."""
    def statuses():
        return [process.poll() for process in job.processes]

    wait_for(lambda: any(statuses()) or None not in statuses(), "the ranks to end")
    assert not any(statuses()), "\n".join(map(job.output, range(len(job.processes))))
