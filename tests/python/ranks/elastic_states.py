"""Elastic jobs that compare all ranks' states, bit for bit, in every step. The arguments are as for new_ranks.py."""
import hashlib
import sys
from typing import Any

import torch
import torch.distributed as dist
from torch.utils._pytree import tree_leaves

from new_ranks import ME, SIZE, STORE, commit_without_a_majority, meet
from weft.torch_backend.elastic import ElasticJob


class Versioned(torch.nn.Linear):
    _version = 2  # The first stored its weight transposed.

    def _load_from_state_dict(self, state: dict, prefix: str, metadata: dict, *rest: Any) -> None:
        if metadata.get("version", 1) < 2:
            state[prefix + "weight"] = state[prefix + "weight"].t()
        super()._load_from_state_dict(state, prefix, metadata, *rest)


class WideMomentum(torch.optim.Optimizer):
    """Keeps its state in float32, whatever its parameters are."""

    @torch.no_grad()
    def step(self) -> None:
        for each in self.param_groups[0]["params"]:
            momentum = self.state[each].setdefault("momentum", torch.zeros(each.shape))
            each -= 0.01 * momentum.mul_(0.9).add_(each.grad)


class Model(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table, self.layer = torch.nn.Embedding(16, 4, sparse=True), Versioned(4, 4).bfloat16()

    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        return self.layer(self.table(rows).bfloat16()).float().square().mean()


class Loader:
    def __init__(self) -> None:
        self.place = 0

    def state_dict(self) -> int:
        return self.place

    def load_state_dict(self, place: int) -> None:
        self.place = place


class Trainer:
    def __init__(self, founders: int) -> None:
        torch.manual_seed(ME)
        self.model, self.loader = Model(), Loader()
        self.optimizers = [torch.optim.SGD(self.model.table.parameters(), lr=0.1, momentum=0.5),
                           WideMomentum(self.model.layer.parameters(), {})]
        self.job = ElasticJob(STORE, founders, self.model, *self.optimizers, self.loader)

    def attempt(self) -> None:
        with self.job.attempt() as parallel:
            leaves = tree_leaves([each.state_dict() for each in (self.model, *self.optimizers)])
            tensors = [(each.dtype, each.layout, each.to_dense().tolist()) for each in leaves if torch.is_tensor(each)]
            own = self.job.step, hashlib.sha1(repr(tensors).encode()).hexdigest()
            dist.all_gather_object(states := [None] * dist.get_world_size(), own)
            assert set(states) == {own}
            self.model.zero_grad()
            parallel(torch.randint(16, (3,))).backward()

    def commit(self) -> None:
        if self.job.commit():
            for each in self.optimizers:
                each.step()

    def train_until(self, step: int) -> None:
        while self.job.step < step:
            self.attempt()
            self.commit()


def newcomer() -> None:
    meet("started", range(SIZE))
    if ME == SIZE - 1:
        STORE.wait(["trained"])
    trainer = Trainer(SIZE - 1)
    trainer.loader.place = 100 + ME
    trainer.train_until(3)
    STORE.set("trained", "")
    trainer.attempt()
    while dist.get_world_size() < SIZE:
        trainer.commit()
        trainer.attempt()
    trainer.commit()
    trainer.train_until(trainer.job.step + 3)
    assert trainer.loader.place == 100 + ME
    trainer.job.close()


def lose_majority_in_commit(ranks: range) -> None:
    """Each of these commits alone, and then goes round its loop again."""
    trainer = Trainer(SIZE)
    trainer.train_until(2)
    trainer.attempt()
    gradient = trainer.model.layer.weight.grad.clone()
    commit_without_a_majority(trainer.job, ranks)
    if ME in ranks:
        trainer.model.zero_grad(set_to_none=ME == 0)  # As at the top of the loop.
    else:
        trainer.commit()
    trainer.train_until(3)
    assert len(ranks) < SIZE or trainer.model.layer.weight.grad.equal(gradient)
    trainer.train_until(6)
    trainer.job.close()


def some_commits_in_doubt() -> None:
    lose_majority_in_commit(range(SIZE - 1))


def all_commits_in_doubt() -> None:
    lose_majority_in_commit(range(SIZE))


if __name__ == "__main__":
    globals()[sys.argv[1]]()
