"""Trains a small model with DistributedDataParallel. Nothing here knows of Weft but its name.

On each host:

    WEFT_SOCKET=... torchrun --nnodes 4 --nproc-per-node 8 --rdzv-backend c10d \
        --rdzv-endpoint HOST:PORT --max-restarts 3 train_ddp.py --checkpoint FILE
"""

import argparse
import os
from pathlib import Path

import torch
import torch.distributed as dist

# DistributedDataParallel imports this later otherwise, and its default arguments then keep the
# process group alive for good. Gloo's threads outlive the interpreter, and now and then abort it.
import torch.distributed.nn
from torch import nn

FEATURES = 64
WIDTH = 384
BATCH = 16


def make_model() -> nn.Module:
    return nn.Sequential(
        nn.Linear(FEATURES, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, 1)
    )


def batch_for(step: int) -> tuple[torch.Tensor, torch.Tensor]:
    generator = torch.Generator().manual_seed(step * dist.get_world_size() + dist.get_rank())
    inputs = torch.randn(BATCH, FEATURES, generator=generator)
    return inputs, torch.sin(inputs[:, :8].sum(dim=1, keepdim=True) / 3)


def train(steps: int, checkpoint: Path | None) -> None:
    torch.manual_seed(dist.get_rank())  # DistributedDataParallel starts all from rank 0's weights.
    model = make_model()
    first_step = 0
    if checkpoint is not None and checkpoint.exists():
        first_step, weights = torch.load(checkpoint)
        model.load_state_dict(weights)
    parallel = nn.parallel.DistributedDataParallel(model, bucket_cap_mb=0.25)
    optimizer = torch.optim.SGD(parallel.parameters(), lr=0.03)

    for step in range(first_step, steps):
        inputs, targets = batch_for(step)
        loss = nn.functional.mse_loss(parallel(inputs), targets)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()

        total = loss.detach()
        dist.all_reduce(total)
        if dist.get_rank() == 0:
            print(f"step {step} loss {total / dist.get_world_size():.7f}", flush=True)
            if checkpoint is not None:
                torch.save((step + 1, model.state_dict()), f"{checkpoint}.new")
                os.replace(f"{checkpoint}.new", checkpoint)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--backend", default="weft", help="weft or gloo")
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--checkpoint", type=Path, help="a file that every rank can read")
    options = parser.parse_args()

    dist.init_process_group(options.backend)
    train(options.steps, options.checkpoint)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
