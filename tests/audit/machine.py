#!/usr/bin/env python3
"""Runs the audit's clients on one machine of several, and records their history. Start it on every
machine, and again after each crash. See README.md."""
import argparse
import contextlib
import itertools
import json
import os
import random
import re
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import numpy as np

import c_api
from file_clients import Transfer, Watcher
from history import EXTERNAL, Recorder, log_events
from rank import connect, outcome_of, run_rounds
from workload import GROUP_SECONDS, SHORT_TIMEOUT, file_contents

HANG_SECONDS = 60


def expand(names):
    for name in names.split():
        span = re.fullmatch(r"([a-z]+)(\d+)-(\d+)", name)
        yield from [f"{span[1]}{n}" for n in range(int(span[2]), int(span[3]) + 1)] if span else [name]


def save(path, data):
    """After a power cut, the file is either whole or absent."""
    draft = path.with_name(f"draft-{threading.get_ident()}")
    with open(draft, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.rename(path)
    folder = os.open(path.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


class Machine:
    def __init__(self, options):
        self.options = options
        cluster = tomllib.loads((options.fabric / "cluster.toml").read_text())
        machines = [list(expand(machine["nodes"])) for machine in cluster["machine"]]
        self.nodes = machines[options.machine]
        self.hosts = list(range(cluster["fabric"]["leaves"] * cluster["fabric"]["hosts_per_leaf"]))
        self.own_hosts = [host for host in self.hosts if f"host{host}" in self.nodes]
        self.state_root = options.fabric / cluster.get("state_root", ".")
        self.sources = self.state_root / f"audit{options.machine}"
        self.sources.mkdir(parents=True, exist_ok=True)
        self.library = c_api.Library(options.library or options.weft.with_name("libweft.so"))
        self.log_lengths = {}

        # The label is lost with the nodes' disk, and only then.
        if not (label := self.sources / "disk").exists():
            save(label, os.urandom(8).hex().encode())
        self.disk = label.read_text()
        self.record = Recorder(options.records, f"machine{options.machine}-{time.time_ns()}",
                               machine=options.machine)
        self.record("setup", mode=EXTERNAL, seed=0, machines=machines, jobs={"all": {"hosts": self.hosts}})
        self.record("machine started", disk=self.disk)

    @contextlib.contextmanager
    def client(self, host):
        with contextlib.closing(connect(self.library, self.state_root / f"host{host}/socket")) as client:
            yield client

    def received(self, host):
        return self.state_root / f"host{host}/state/received" if host in self.own_hosts else None

    def send_files(self, host):
        """A source stays until its transfer is confirmed, so that it is resumed after a crash."""
        left_over = [path.name for path in self.sources.glob(f"{host}-*")]
        fresh = (f"{host}-{time.time_ns()}" for _ in itertools.count())
        fresh = itertools.takewhile(lambda _: time.time() < self.options.until, fresh)
        for name in itertools.chain(left_over, fresh):
            rng = random.Random(name)
            # Mostly large, so that a fault finds a transfer under way.
            size = rng.randrange(self.options.largest if rng.random() < 0.7 else 10_000)
            if not (self.sources / name).exists():
                save(self.sources / name, file_contents(name, size))
            receiver = rng.choice([each for each in self.hosts if each != host])
            transfer = Transfer(self, name, size, host, receiver)
            # The second success must only confirm the first.
            for _ in range(2):
                while transfer.send(SHORT_TIMEOUT, ask_every=0.1) != c_api.OK:
                    time.sleep(0.2)
            transfer.source.unlink()

    def run_rank(self, host):
        now = self.began  # Ranks that read the clock each by itself could begin in different groups.
        while now + GROUP_SECONDS < self.options.until:
            generation = int(now // GROUP_SECONDS) + 1
            time.sleep(max(0, generation * GROUP_SECONDS - time.time()))
            label = {"job": "all", "generation": generation, "rank": host}
            with self.client(host) as client:
                try:
                    group = client.join(generation.to_bytes(16, "little"), host, self.hosts, SHORT_TIMEOUT)
                except c_api.Failure as failure:
                    self.record("join failed", **label, status=failure.status, error=str(failure))
                else:
                    run_rounds(group, 0, label, self.record, lambda _: self.vote_to_go_on(group, label))
            now = time.time()

    def vote_to_go_on(self, group, label):
        """Clocks differ, so the ranks agree with a tiny all-reduce on when their group's time is up."""
        began = time.time()
        is_late = np.array([began > (label["generation"] + 0.8) * GROUP_SECONDS], np.int32)
        outcome = outcome_of(lambda: group.allreduce(is_late, is_late, c_api.MAX).wait())
        self.record("voted", **label, began=began, **outcome)
        return outcome["status"] == c_api.OK and not is_late[0]

    def record_logs(self):
        """Logs do not outlive a power cut, so they are copied to the history as they grow."""
        for node in self.nodes:
            log = self.state_root / node / "log"
            text = log.read_text(errors="replace").rpartition("\n")[0] if log.exists() else ""
            news, self.log_lengths[node] = text[self.log_lengths.get(node, 0):], len(text)
            for fields in log_events(news):
                self.record(**fields)

    def is_over(self, threads):
        """Other machines may still be sending, so one that is done waits for them a while."""
        is_busy = any(thread.is_alive() for thread in threads)
        return time.time() > self.options.until + (HANG_SECONDS if is_busy else self.options.grace)

    def run(self):
        self.record.crashes_of_threads()
        watcher = Watcher(self, self.own_hosts, disk=self.disk)
        self.began = time.time()
        threads = [threading.Thread(target=work, args=[host], daemon=True)
                   for host in self.own_hosts for work in (self.send_files, self.run_rank)]
        for thread in watcher, *threads:
            thread.start()
        while not self.is_over(threads):
            self.record_logs()
            time.sleep(0.1)
        watcher.finish()
        status = subprocess.run([self.options.weft, "status", "--json", "--fabric",
                                 self.options.fabric], capture_output=True, check=False)
        self.record("finished", unfinished=sum(thread.is_alive() for thread in threads),
                    problems=json.loads(status.stdout).get("problems", ["no answer"]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weft", type=Path, required=True, help="the program")
    parser.add_argument("--library", type=Path, help="libweft.so, if it is not beside the program")
    parser.add_argument("--fabric", type=Path, required=True)
    parser.add_argument("--machine", type=int, required=True, help="its place in the cluster file")
    parser.add_argument("--records", type=Path, required=True, help="a folder that faults spare")
    parser.add_argument("--until", type=float, required=True, help="Unix time of the last start")
    parser.add_argument("--grace", type=float, default=15, help="seconds to wait for the others")
    parser.add_argument("--largest", type=int, default=16_000_000, help="bytes in a file")
    Machine(parser.parse_args()).run()


if __name__ == "__main__":
    main()
