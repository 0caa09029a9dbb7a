"""Ranks that make steps of inexact sums through the Python package, and the check of their outcomes."""
import importlib
import os
import signal
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterator, Sequence, TypeVar

import numpy as np
import pytest

from c_api import LONG, Library
from fabrics import PATIENCE, Fabric, wait_for
from inexact import Inexact

weft = importlib.import_module("weft")  # Only c_api has put it on the path.

Value = TypeVar("Value")
ELEMENTS = 6000
NEVER = 3600.0  # A test that waited for this timeout would fail first.


@dataclass(frozen=True)
class SumOf(Inexact):
    names: tuple[int, ...] = ()

    def input(self, rank: int) -> np.ndarray:
        return super().input(self.names[rank])


def sum_of(step: int, names: Sequence[int]) -> SumOf:
    return SumOf(step, "float32", len(names), ELEMENTS, False, names=tuple(names))


@dataclass(frozen=True)
class Ending:
    contributors: tuple[int, ...]
    bits: bytes


class Player:
    """A rank. Its name, on which its inputs depend, is the number that it had at first."""

    def __init__(self, group: "weft.Group", names: Sequence[int] | None = None) -> None:
        self.group = group
        self.names = list(names or range(group.size))
        self.name = self.names[group.rank]

    def try_step(self, step: int) -> Ending:
        given = sum_of(step, [self.name]).input(0)
        tensor, names = given.copy(), self.names
        try:
            outcome = self.group.step(tensor[:1000], tensor[1000:])
        except weft.Error as error:
            print(f"rank {self.name} of {names}, in step {step}: {error}")
            assert tensor.tobytes() == given.tobytes()
            raise
        finally:
            self.names = [names[rank] for rank in self.group.former_ranks]
        print(f"rank {self.name} of {names}, in step {step}: {outcome}")
        assert self.names == [name for rank, name in enumerate(names) if rank not in outcome.lost]
        return Ending(tuple(names[rank] for rank in outcome.contributors), tensor.tobytes())

    def sum_as_in_a_step(self, tensor: np.ndarray) -> "weft.Request[None]":
        """Without the barrier that would follow."""
        call = weft._calls.Call(weft._calls.Kind.ALLREDUCE, label=b"(step)")
        return self.group._start(call, None, tensor, tensor)

    def step(self, step: int) -> Ending | None:
        """Calls again for as long as it finds no majority. None if it is excluded."""
        while True:
            try:
                return self.try_step(step)
            except weft.TimedOutError:
                continue
            except weft.ExcludedError:
                return None


def one_outcome(step: int, endings: Sequence[Future]) -> tuple[int, ...]:
    """Checks that all who have ended the step have the same bits, and right ones. Returns whose sum they are."""
    (ending,) = {each.result(PATIENCE) for each in endings} - {None}
    assert sum_of(step, ending.contributors).flaws(np.frombuffer(ending.bits, np.float32)) == {}
    return ending.contributors


class Job:
    def __init__(self) -> None:
        self.clients: list[weft.Client] = []
        self.pool = ThreadPoolExecutor(32)

    def connect(self, socket: Path) -> "weft.Client":
        self.clients.append(weft.connect(socket))
        return self.clients[-1]

    def form(self, fabric: Fabric, hosts: Sequence[int], timeout: float = LONG) -> list[Player]:
        """Ranks that have made step 0."""
        clients = [self.connect(fabric.socket(host)) for host in hosts]
        group_id = clients[0].draw_group_id()
        players = [Player(client.join(group_id, rank, hosts, timeout=LONG)) for rank, client in enumerate(clients)]
        assert self.step(players, 0) == tuple(range(len(hosts)))
        for player in players:
            player.group.set_timeout(timeout)
        return players

    def start(self, players: Sequence[Player], step: int) -> list[Future]:
        return [self.pool.submit(player.step, step) for player in players]

    def step(self, players: Sequence[Player], step: int) -> tuple[int, ...]:
        """None of them may be excluded."""
        endings = self.start(players, step)
        assert all(each.result(PATIENCE) for each in endings)
        return one_outcome(step, endings)

    def on_each(self, players: Sequence[Player], work: Callable[[Player], Value]) -> list[Value]:
        return list(self.pool.map(work, players, timeout=PATIENCE))

    def close(self) -> None:
        while self.clients:
            self.clients.pop().close()


def form_without_steps(fabric: Fabric, job: Job) -> list[Player]:
    """Three ranks that have met. Their daemons vote only when asked to."""
    players = [Player(each.group.subset(range(3))) for each in job.form(fabric, range(3))]
    job.on_each(players, lambda each: each.group.barrier().wait())
    return players


def find_no_majority(player: Player, call: Callable[["weft.Group"], object]) -> None:
    player.group.set_timeout(0.1)
    with pytest.raises(weft.TimedOutError, match="no majority"):
        call(player.group)
    player.group.set_timeout(LONG)


def restart(fabric: Fabric, *hosts: int) -> None:
    for host in hosts:
        os.kill(wait_for(lambda host=host: fabric.pid(f"host{host}")), signal.SIGKILL)


@pytest.fixture
def job(library: Library, monkeypatch: pytest.MonkeyPatch) -> Iterator[Job]:
    monkeypatch.setattr(weft._library, "load", lambda path: library.raw)
    made = Job()
    yield made
    made.close()
    made.pool.shutdown()
