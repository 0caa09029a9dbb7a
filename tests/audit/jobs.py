"""Keeps a job's ranks running, as a scheduler would: it replaces the dead and forms new groups."""
import itertools
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import c_api


class Job(threading.Thread):
    def __init__(self, cluster, name, hosts, timeout, length):
        super().__init__(name=name, daemon=True)
        self.cluster, self.hosts, self.timeout = cluster, hosts, timeout
        self.length = length  # The rounds for which one group lasts.
        self.ranks = [None] * len(hosts)
        self.generation = 0
        self.last_death = None  # The last generation in which a rank died.
        self.rounds = 0
        self.stopping = False

    def run(self):
        while not self.stopping:
            for rank, process in enumerate(self.ranks):
                if process is None or process.poll() is not None:
                    self.ranks[rank] = self.spawn(rank)
            order = f"{self.generation} {self.draw_id().hex()}\n".encode()
            for process in self.ranks:
                try:
                    process.stdin.write(order)
                except BrokenPipeError:
                    pass  # It has just been killed, and the others will find that out.
            for rank in range(len(self.ranks)):
                self.follow(rank)
            self.generation += 1
        for process in self.ranks:
            process.stdin.close()
            process.wait()

    def follow(self, rank):
        process = self.ranks[rank]
        while (line := process.stdout.readline()) == b"round\n":
            self.rounds += rank == 0
        if not line:
            self.last_death = self.generation
            self.cluster.record("exit", job=self.name, generation=self.generation, rank=rank,
                              code=process.wait())

    def spawn(self, rank):
        cluster = self.cluster
        settings = {"seed": cluster.seed, "job": self.name, "rank": rank, "hosts": self.hosts,
                    "timeout": self.timeout, "rounds": self.length, "history": str(cluster.history),
                    "library": str(cluster.library_path),
                    "socket": str(cluster.fabric.socket(self.hosts[rank]))}
        return cluster.fabric.spawn(sys.executable, Path(__file__).with_name("rank.py"),
                                  json.dumps(settings), stdin=subprocess.PIPE, stderr=None,
                                  text=False, bufsize=0)

    def draw_id(self):
        # The late host first, since no outage strikes it.
        for host in itertools.cycle([self.cluster.late_host, *self.hosts]):
            try:
                with self.cluster.client(host) as client:
                    return client.draw_id()
            except c_api.Failure:
                time.sleep(0.05)

    def signal(self, rank, number):
        self.cluster.record("signal", job=self.name, rank=rank, signal=number.name)
        self.ranks[rank].send_signal(number)
