"""Sums and averages that their types cannot hold exactly, larger or among more hosts than a storm's."""

import itertools
import random
import time

import numpy as np

from api import AUTO, AVERAGE, FIXED, HALVING, RING, SUM, Group, digest
from episode import episode, errors, is_ok, meet, needs_root, repeating
from fabric import Fabric
from hall import Hall
from inexact import TYPES, Inexact
from judge import hold_accuracy
from tally import Tally


class Reduction:
    """One all-reduce or reduce-scatter, on all ranks."""

    def __init__(
        self, rng: random.Random, groups: list[Group], size: int, name: str, reduction: int, algorithm: int | None
    ) -> None:
        """`size` is that of an input, in bytes. With no algorithm it is a reduce-scatter."""
        self.groups, self.reduction, self.algorithm = groups, reduction, algorithm
        parts = len(groups) if algorithm is None else 1
        count = size // np.dtype(name).itemsize // parts
        self.data = Inexact(
            rng.getrandbits(32),
            name,
            len(groups),
            count * parts,
            reduction == AVERAGE,
            algorithm not in (RING, HALVING),
        )
        self.originals = [self.data.input(group.rank) for group in groups]
        self.flaws: dict[str, dict[str, str]] = {}  # By the digest of each result so far.
        self.inputs = [group.client.alloc(count * parts, name) for group in groups]
        self.outputs = [
            each[:count] if rng.random() < 0.3 else group.client.alloc(count, name)
            for group, each in zip(groups, self.inputs)
        ]

    def start(self) -> None:
        for a, b, original in zip(self.inputs, self.outputs, self.originals):
            b[:], a[:] = 0, original
        self.requests = [
            (
                group.reduce_scatter(a, b, self.reduction)
                if self.algorithm is None
                else group.allreduce(a, b, self.reduction, self.algorithm)
            )
            for group, a, b in zip(self.groups, self.inputs, self.outputs)
        ]

    def judge(self, tally: Tally) -> bool:
        text = f"{self.data}, algorithm {self.algorithm}"
        if not tally.hold([4, 24], is_ok(self.requests), lambda: f"{text}: {errors(self.requests)}"):
            return False
        if self.algorithm is not None:
            tally.hold(14, len({digest(each) for each in self.outputs}) == 1, text)
        result = np.concatenate(self.outputs) if self.algorithm is None else self.outputs[0]
        if (bits := digest(result)) not in self.flaws:
            self.flaws[bits] = self.data.flaws(result)
        hold_accuracy(tally, self.data, self.flaws[bits], text)
        tally.hold(15, self.algorithm in (AUTO, None) or len(self.flaws) == 1, text)
        return True

    def free(self) -> None:
        for group, a, b in zip(self.groups, self.inputs, self.outputs):
            for each in [a] if np.may_share_memory(a, b) else [a, b]:
                group.client.free(each)


def reduce_amid_restarts(fabric: Fabric, rng: random.Random, tally: Tally, size: int, rounds: int) -> None:
    """Every type's sum and average, two calls at a time, while a daemon is killed every third of a second."""
    hosts = [*range(fabric.hosts), *rng.sample(range(fabric.hosts), 2)]
    rng.shuffle(hosts)
    meet(groups := fabric.group(hosts, 60))
    kills = []

    def kill() -> None:
        time.sleep(rng.uniform(0, 0.1))
        kills.append(f"host{rng.choice(hosts)}")
        fabric.fault("kill", kills[-1], "--for", "20ms")
        time.sleep(0.25)

    for name in TYPES:
        reductions = rng.sample([SUM, AVERAGE], 2)
        algorithms = AUTO, rng.choice([None, None, RING, FIXED])
        calls = [
            Reduction(rng, groups, rng.randint(size // 2, size), name, *each) for each in zip(reductions, algorithms)
        ]
        for _ in range(rounds):
            for call in calls:
                call.start()
            with repeating(kill):
                is_ok([request for call in calls for request in call.requests])
            if not all(call.judge(tally) for call in calls):
                return
        for call in calls:
            call.free()
    tally.note(f"{len(kills)} kills, {fabric.lanes} lanes")


@needs_root
def inexact_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """On what ships, daemons restart amid large, overlapping sums and averages of every type."""
    with Hall(checkout, 2, 2, 3, rng.choice(["25Gbps", "100Gbps"])) as fabric:
        reduce_amid_restarts(fabric, rng, tally, 8 << 20, rounds=8)


@episode
def inexact_slow_cables(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Daemons restart amid overlapping sums and averages of every type, while two hosts' cables are slow."""
    with Fabric(checkout, 3, 3, 4, "100Mbps", rng.choice([1, 3])) as fabric:
        for host, after in zip(rng.sample(range(fabric.hosts), 2), ["0s", "8s"]):
            fabric.fault("degrade", f"host{host}-{fabric.leaf(host)}", "--share", 0.5, "--after", after)
        reduce_amid_restarts(fabric, rng, tally, 3 << 20, rounds=2)


@episode
def inexact_many_hosts(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Every type, reduction and algorithm on 64 hosts, where a rounding at each hop shows."""
    with Fabric(checkout, 8, 2, 8, "100Mbps") as fabric:
        meet(groups := fabric.group(rng.sample(range(fabric.hosts), fabric.hosts), 60))
        for name, reduction, algorithm in itertools.product(TYPES, [SUM, AVERAGE], [AUTO, RING, HALVING, None]):
            size = rng.choice([10_000, 10_000, 100_000]) * np.dtype(name).itemsize
            call = Reduction(rng, groups, size, name, reduction, algorithm)
            call.start()
            if not call.judge(tally):
                return
            call.free()
