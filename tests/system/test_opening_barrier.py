"""New groups under restarts: the barrier that the library adds must cost them only time."""
import random
import time

import numpy as np
import pytest

from c_api import AUTO, Failure, INT32, INVALID, LONG, OK, PENDING, SUM, check_sum, failure_of, wait_all
from fabrics import PATIENCE

GROUPS = 16


class Group:
    """Some ranks of a parent group. Each makes three calls, then leaves as soon as they have ended."""

    def __init__(self, rng, parents):
        self.parents = parents
        self.members = rng.sample(range(len(parents)), rng.randint(4, len(parents)))
        size = len(self.members)
        self.root = rng.randrange(size)
        self.inputs = np.random.default_rng(rng.getrandbits(32)).integers(
            1, 1 << 40, (size, rng.choice([1, 500, 20_000])))
        self.kinds = rng.sample(["broadcast", "allreduce", "allgather"], 3)
        self.ranks, self.pending = {}, {}

    def start(self, rank):
        handle = self.ranks[rank] = self.parents[self.members[rank]].subset(self.members)
        source, self.pending[rank] = self.inputs[rank], []
        for kind in self.kinds:
            if kind == "broadcast":
                output, expected = source.copy(), self.inputs[self.root]
                request = handle.broadcast(output, self.root)
            else:
                expected = self.inputs.sum(0) if kind == "allreduce" else self.inputs.ravel()
                output = np.zeros_like(expected)
                request = getattr(handle, kind)(source, output)
            self.pending[rank].append((kind, request, output, expected))

    def poll(self, record):
        for rank, calls in list(self.pending.items()):
            for call in list(calls):
                kind, request, output, expected = call
                try:
                    outcome = request.wait(0)
                except Failure as failure:
                    outcome = str(failure)
                if outcome != PENDING:
                    calls[:] = [each for each in calls if each is not call]
                    record.append({"members": self.members, "rank": rank, "kind": kind,
                                   "outcome": outcome, "exact": np.array_equal(output, expected),
                                   "all had come": len(self.ranks) == len(self.members)})
            if not calls:
                del self.pending[rank]
                self.ranks[rank].leave()


@pytest.mark.parametrize("seed, lanes", [(1, 1), (2, 3)])
def test_subsets_open_while_daemons_restart_and_early_finishers_leave(make_fabric, library, seed, lanes):
    rng = random.Random(seed)
    fabric = make_fabric("--lanes", lanes, leaves=2, spines=2, hosts_per_leaf=3)
    fabric.run("fault", "loss", "leaf0-spine0", "--share", 0.05)
    fabric.run("fault", "loss", "host4-leaf1", "--share", 0.05)
    hosts = [0, 0, 1, 3, 3, 4, 5]
    parents = library.form(fabric, hosts, LONG)
    groups, record = [], []
    deadline = time.monotonic() + 2 * PATIENCE

    def poll():
        assert time.monotonic() < deadline, "a call hangs"
        for group in groups:
            group.poll(record)
        time.sleep(0.002)

    for number in range(GROUPS):
        group = Group(rng, parents)
        groups.append(group)
        order = rng.sample(range(len(group.members)), len(group.members))
        for rank in order:
            if rank == order[-1] and number % 2 == 0:
                # The last rank comes at about the moment at which a daemon dies.
                victim = f"host{hosts[rng.choice(group.members)]}"
                fabric.run("fault", "kill", victim, "--after", f"{rng.randrange(1, 25)}ms",
                           "--for", "100ms", "--disk", "empty")
            group.start(rank)
            poll()
        while group.pending and number % 2 == 1:
            poll()
    while any(group.pending for group in groups):
        poll()

    print(len(record), "calls")
    assert len(record) == sum(3 * len(group.members) for group in groups)
    assert not [each for each in record if each["outcome"] != OK or not each["exact"]]
    assert not [each for each in record if not each["all had come"]]


def test_a_first_collective_that_is_refused_leaves_its_group_unharmed(fabric, library):
    timeout = 2
    ranks = library.form(fabric, [0, 1, 2], timeout)
    unmapped, output = 4096, np.zeros(1, np.int32)
    assert failure_of(lambda: ranks[0].start("allreduce", unmapped, output, 1, INT32, SUM, AUTO)).status == INVALID
    time.sleep(1.5 * timeout)
    check_sum(ranks)
