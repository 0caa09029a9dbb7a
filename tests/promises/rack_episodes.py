"""All-gathers and reduce-scatters among 16 hosts or more, where they go by racks."""

import random
import time

import numpy as np

from api import AVERAGE, SUM, Group, Request
from episode import episode, errors, is_ok, meet, needs_root, repeating
from fabric import Fabric
from hall import Hall
from inexact import TYPES, Inexact
from judge import hold_accuracy
from plane_faults import draw_plane_fault
from tally import Tally


class Sharded:
    """A reduce-scatter, and straight behind it the all-gather of its shards, as in a sharded optimizer."""

    def __init__(self, rng: random.Random, groups: list[Group], name: str, counts: list[int]) -> None:
        reduction = rng.choice([SUM, AVERAGE])
        self.data = Inexact(rng.getrandbits(32), name, len(groups), sum(counts), reduction == AVERAGE)
        self.shards = [np.zeros(count, name) for count in counts]
        self.wholes = [np.zeros(sum(counts), name) for _ in groups]
        self.requests: list[Request] = []
        inputs = [self.data.input(group.rank) for group in groups]
        for group, source, shard, whole in zip(groups, inputs, self.shards, self.wholes):
            self.requests += [
                group.start("reduce_scatter", source.dtype, [source[None]], [shard[None]], counts, None, reduction=reduction),
                group.start("allgather", source.dtype, [shard[None]], [whole[None]], None, counts),
            ]

    def judge(self, tally: Tally, text: str) -> bool:
        if not tally.hold([4, 24], is_ok(self.requests), lambda: f"{text}: {errors(self.requests)}"):
            return False
        result = np.concatenate(self.shards)
        hold_accuracy(tally, self.data, self.data.flaws(result), f"{text}: {self.data}")
        tally.hold([18, 101, 103], all(each.tobytes() == result.tobytes() for each in self.wholes), text)
        return True


def shard_amid_faults(fabric: Fabric, rng: random.Random, tally: Tally) -> None:
    own = random.Random(rng.random())

    def harm() -> None:
        fabric.fault("kill", f"host{own.randrange(fabric.hosts)}", "--for", "20ms")
        if fabric.planes > 1 and own.random() < 0.3:
            fabric.fault(*draw_plane_fault(fabric, own, 1), "--for", "500ms")
        time.sleep(own.uniform(0.1, 0.6))

    for name in TYPES:
        hosts = rng.sample(range(fabric.hosts), rng.randint(16, fabric.hosts))
        hosts += rng.choice([[], hosts, hosts[:2]])
        meet(groups := fabric.group(hosts, 60))
        for size in 20_000, 200_000, 1 << 20:
            mean, spread = size // np.dtype(name).itemsize // len(hosts), rng.choice([0, 0, 0.05, 1])
            counts = [round(mean * rng.uniform(1 - spread, 1 + spread)) for _ in hosts]
            counts[rng.randrange(len(hosts))] *= rng.choice([0, 1, 1])
            with repeating(harm):
                is_ok((call := Sharded(rng, groups, name, counts)).requests)
            if not call.judge(tally, f"{counts} on {hosts}"):
                return


@episode
def racks(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Daemons restart amid even and uneven reduce-scatters and all-gathers of every type, on racks of unequal sizes."""
    with Fabric(checkout, 4, 2, 5, "100Mbps", rng.choice([1, 3])) as fabric:
        shard_amid_faults(fabric, rng, tally)


@needs_root
def racks_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same on what ships, while one of two planes fails."""
    with Hall(checkout, 3, 2, 6, planes=2, is_jumbo=True) as fabric:
        shard_amid_faults(fabric, rng, tally)
