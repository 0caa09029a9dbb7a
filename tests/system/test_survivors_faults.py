"""A second fault at each packet of a vote, of the proposer and of a follower. See vote_faults.c for the means."""
import mmap
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import Future
from pathlib import Path
from typing import Callable, Iterator

import numpy as np
import pytest

from c_api import LONG
from fabrics import PATIENCE, Fabric, wait_for
from surviving import Job, Player, job, one_outcome, sum_of

HOSTS = range(5)
KINDS = ["kill", "pause", "cut"]
# The proposer sends each other host a prepare, an accept and the decision. A follower promises and accepts.
# A fault comes just before each, when what it answers has been saved, and just after the last.
BEFORE = [(passed, False) for passed in range(12)]
MOMENTS = {"prepare": (0, BEFORE[:4]), "accept": (0, BEFORE[4:8]), "decision": (0, [*BEFORE[8:], (11, True)]),
           "follower": (2, [*BEFORE[:2], (1, True)])}
AT_EACH_PACKET = pytest.mark.parametrize("victim, moments", MOMENTS.values(), ids=MOMENTS)


class Faults:
    def __init__(self, fabric: Fabric, order: mmap.mmap) -> None:
        self.fabric, self.order = fabric, order
        self.stopped: list[int] = []

    def strike_in_a_vote(self, job: Job, timeout: float, victim: int, kind: str, passed: int,
                         strikes_after: bool) -> tuple[list[Player], list[Future]]:
        """Has the last of five ranks quit in step 1. Returns the others and their steps, once the fault holds."""
        while True:  # A proposer that is slow to begin loses its role, and then sends fewer packets.
            print(f"a {kind} of host{victim} after {passed + strikes_after} packets")
            *players, quitter = job.form(self.fabric, HOSTS, timeout)
            players[victim].group.set_timeout(LONG)  # Or it would give up on its own daemon.
            pid = wait_for(lambda: self.fabric.pid(f"host{victim}"))
            self.order[4:] = struct.pack("4i", passed, strikes_after, KINDS.index(kind), 0)
            self.order[:4] = struct.pack("i", pid)
            endings = job.start(players, 1)
            quit_in_step(quitter, has_summed=(passed % 2 == 0) == (timeout == LONG))
            wait_for(lambda: self.has_struck() or all(each.done() for each in endings), "the vote")
            if self.has_struck():
                break
            self.heal()
            one_outcome(1, endings)
            job.close()
        if kind == "pause":
            self.stopped.append(pid)
            os.kill(pid, signal.SIGSTOP)
        return players, endings

    def has_struck(self) -> bool:
        return any(self.order[-4:])

    def heal(self) -> None:
        self.order[:4] = bytes(4)
        while self.stopped:
            os.kill(self.stopped.pop(), signal.SIGCONT)


@pytest.fixture
def faults(make_fabric: Callable[..., Fabric], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Faults]:
    shim, order = tmp_path / "vote_faults.so", tmp_path / "order"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("vote_faults.c"), "-o", shim], check=True)
    order.write_bytes(bytes(struct.calcsize("5i")))
    with monkeypatch.context() as environment, order.open("r+b") as file:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("VOTE_FAULT", str(order))
        made = Faults(make_fabric(hosts_per_leaf=3), mmap.mmap(file.fileno(), 0))
    made.fabric.need_switches("vote_faults.c reads the datagrams that go to one")
    yield made
    made.heal()


def quit_in_step(quitter: Player, has_summed: bool) -> None:
    """Before its sums, or between them and the barrier."""
    if has_summed:
        tensor = sum_of(1, [quitter.name]).input(0).copy()
        quitter.group.set_timeout(LONG)
        for request in [quitter.sum_as_in_a_step(tensor[:1000]), quitter.sum_as_in_a_step(tensor[1000:])]:
            request.done(PATIENCE)
    quitter.group.abort("it quits")
    quitter.group.close()


@AT_EACH_PACKET
@pytest.mark.parametrize("kind", KINDS)
def test_a_short_fault_costs_only_time(job: Job, faults: Faults, victim: int, moments: list[tuple[int, bool]], kind: str) -> None:
    for moment in moments:
        players, endings = faults.strike_in_a_vote(job, LONG, victim, kind, *moment)
        faults.heal()
        assert all(each.result(PATIENCE) for each in endings)
        assert one_outcome(1, endings)[:4] == (0, 1, 2, 3)
        assert job.step(players, 2) == (0, 1, 2, 3)
        job.close()


@AT_EACH_PACKET
@pytest.mark.parametrize("kind", KINDS)
def test_the_others_outlast_a_long_fault(job: Job, faults: Faults, victim: int, moments: list[tuple[int, bool]], kind: str) -> None:
    """A machine that stalls for the timeout may cost more hosts than the victim, but never a second outcome."""
    for moment in moments:
        # The launcher would start a daemon again at once, unless it kills that itself.
        players, endings = faults.strike_in_a_vote(job, 0.5, victim, "pause" if kind == "kill" else kind, *moment)
        if kind == "kill":
            faults.fabric.run("fault", "kill", f"host{victim}")
            faults.stopped.clear()

        others = [each for each in players if each.name != victim and endings[each.name].result(PATIENCE)]
        assert victim not in one_outcome(2, job.start(others, 2))
        faults.heal()
        if kind == "kill":
            faults.fabric.run("fault", "heal")
        one_outcome(1, endings)
        assert endings[victim].result() is None or job.pool.submit(players[victim].step, 2).result(PATIENCE) is None
        job.close()


def test_a_late_rank_and_then_a_restart_cost_no_host_its_place(make_fabric: Callable[..., Fabric], job: Job) -> None:
    fabric = make_fabric(leaves=6, hosts_per_leaf=1)
    groups = [job.form(fabric, range(6), 12.0) for _ in range(5)]

    def step(player: Player, root: int) -> int:
        time.sleep({2: 9, 0: 2.4 * (root % 2)}.get(player.name, 0))  # In some groups the host that restarts was late too.
        return len(player.group.step(np.ones(50_000, np.int32), root=root).contributors)

    endings = [job.pool.submit(step, player, root) for root, players in enumerate(groups, 1) for player in players]
    time.sleep(8.4)
    fabric.run("fault", "kill", "host0", "--for", "7200ms")
    assert [each.exception(PATIENCE) or each.result() for each in endings] == [6] * 30
