"""Runs the torchft example on three hosts, with torchft's own lighthouse, and cuts one host off."""
import signal
import sys
import time
from collections import namedtuple
from pathlib import Path

from fabrics import wait_for
from jobs import Job, free_port

EXAMPLE = Path(__file__).resolve().parents[2] / "python/examples/train_torchft.py"
HOSTS = [0, 2, 3]
VICTIM = 2  # The replica on host3.

Step = namedtuple("Step", "number replicas weights time")


class Replicas:
    def __init__(self, fabric, directory, *options, hosts=HOSTS):
        self.hosts = hosts
        self.fabric = fabric
        self.options = options
        self.job = Job(fabric, directory)
        self.address = f"127.0.0.1:{free_port()}"
        self.job.start(0, Path(sys.executable).with_name("torchft_lighthouse"), "--min_replicas=2",
                       f"--bind={self.address}", "--join_timeout_ms=1000",
                       "--heartbeat_timeout_ms=2000")
        self.index_of = {}
        for replica in range(len(hosts)):
            self.start(replica)

    def start(self, replica):
        self.index_of[replica] = len(self.job.processes)
        self.job.start(self.hosts[replica], EXAMPLE, f"--replica={replica}", "--steps=1000000",
                       *self.options, TORCHFT_LIGHTHOUSE=f"http://{self.address}")

    def process(self, replica):
        return self.job.processes[self.index_of[replica]]

    def output(self, replica):
        return self.job.output(self.index_of[replica])

    def steps(self, replica, since=0):
        output = self.output(replica)
        assert self.process(replica).poll() is None, output[-5000:]
        lines = [line.split() for line in output.split("\n")[:-1] if line.startswith("step ")]
        steps = [Step(int(words[1]), int(words[3]), words[5], float(words[9])) for words in lines]
        return [step for step in steps if step.time > since]

    def wait_for_steps(self, replica, among, since=0):
        """Returns the first of five steps that a replica takes among so many replicas."""
        def found():
            steps = [step for step in self.steps(replica, since) if step.replicas == among]
            return len(steps) >= 5 and steps[0]
        return wait_for(found, f"replica {replica} to take steps among {among}")

    def cut(self, fault):
        """Returns when. A "cable" leaves the management network, and a "host" leaves nothing."""
        # Once the victim is in a step's quorum, so that the others are left waiting for its part.
        now = time.time()
        wait_for(lambda: self.steps(VICTIM, now), "the victim's next step")
        time.sleep(0.05)
        if fault != "process":
            self.fabric.run("fault", "down", "host3-leaf1")
        if fault != "cable":
            self.process(VICTIM).send_signal(signal.SIGSTOP if fault == "host" else signal.SIGKILL)
        return time.time()

    def mend(self, fault):
        self.fabric.run("fault", "heal")
        if fault != "cable":
            self.process(VICTIM).kill()
            self.start(VICTIM)
        return time.time()
