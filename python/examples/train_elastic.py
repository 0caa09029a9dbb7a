"""The loop of train_ddp.py, which here goes on when a host is lost, and takes it back when it returns.

On each of four hosts, and again on one that has been repaired:

    WEFT_SOCKET=... torchrun --standalone --nproc-per-node 8 --max-restarts 9 \
        train_elastic.py --size 32 --store NEW_FILE
"""

import argparse

import torch
import torch.distributed as dist
from torch import nn
from train_ddp import batch_for, make_model

from weft.torch_backend.elastic import ElasticJob


def train(steps: int, store: dist.Store, size: int) -> None:
    model = make_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5)
    job = ElasticJob(store, size, model, optimizer)  # In place of init_process_group.

    while job.step < steps:
        with job.attempt() as parallel:  # A DistributedDataParallel of the present ranks.
            inputs, targets = batch_for(job.step)
            loss = nn.functional.mse_loss(parallel(inputs), targets)
            optimizer.zero_grad()
            loss.backward()
        if job.commit():  # All ranks apply the step, or all make it again.
            optimizer.step()
            weights = sum(each.double().sum().item() for each in model.parameters())
            print(f"step {job.step} ranks {dist.get_world_size()} weights {weights} loss {loss:.4f}", flush=True)
    job.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--size", type=int, required=True, help="how many processes start the job")
    parser.add_argument("--store", required=True, help="a new file that every rank can write")
    parser.add_argument("--steps", type=int, default=1000)
    options = parser.parse_args()
    train(options.steps, dist.FileStore(options.store), options.size)


if __name__ == "__main__":
    main()
