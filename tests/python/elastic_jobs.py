"""Runs python/examples/train_elastic.py, and reads what it prints."""
import sys
from pathlib import Path
from typing import NamedTuple, Sequence

from fabrics import Fabric, wait_for
from jobs import Job

EXAMPLE = Path(__file__).parent.parent.parent / "python/examples/train_elastic.py"


class Step(NamedTuple):
    number: int
    ranks: int
    weights: str


class ElasticRanks(Job):
    def __init__(self, fabric: Fabric, directory: Path, hosts: Sequence[int], steps: int = sys.maxsize,
                 **variables: str) -> None:
        super().__init__(fabric, directory)
        self.script = EXAMPLE, f"--size={len(hosts)}", f"--store={directory / 'store'}", f"--steps={steps}"
        self.variables = variables
        for host in hosts:
            self.add(host)

    def add(self, host: int) -> None:
        self.start(host, *self.script, **self.variables)

    def steps(self, index: int) -> list[Step]:
        lines = [line.split() for line in self.output(index).splitlines() if line.startswith("step ")]
        return [Step(int(words[1]), int(words[3]), words[5]) for words in lines if len(words) == 8]

    def wait_for_a_step_of(self, *indexes: int) -> None:
        """A new one, that just these processes make together."""
        before = [len(self.steps(index)) for index in indexes]

        def have_made_one() -> bool:
            for index in indexes:
                assert self.processes[index].poll() is None, self.output(index)
            shared = set.intersection(*(set(self.steps(index)[old:]) for index, old in zip(indexes, before)))
            return any(step.ranks == len(indexes) for step in shared)

        wait_for(have_made_one, f"a step of processes {indexes}")

    def assert_one_outcome(self) -> None:
        """Also on those that were lost."""
        weights: dict[int, str] = {}
        for index in range(len(self.processes)):
            for step in self.steps(index):
                assert weights.setdefault(step.number, step.weights) == step.weights, (index, step)
        assert sorted(weights) == list(range(1, len(weights) + 1))
