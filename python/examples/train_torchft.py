"""Trains with torchft, which goes on when a replica is lost, and takes it back when it returns.

Start the lighthouse once, and then one replica on each host:

    torchft_lighthouse --min_replicas 2 --join_timeout_ms 1000
    WEFT_SOCKET=... TORCHFT_LIGHTHOUSE=http://HOST:29510 train_torchft.py --replica N
"""

import argparse
import hashlib
import time
from datetime import timedelta

import torch
import torchft
from torch import nn

from weft.torchft import ProcessGroupWeft

FEATURES = 64
WIDTH = 256
BATCH = 16


def digest_of(model: nn.Module) -> str:
    weights = nn.utils.parameters_to_vector(model.parameters()).detach()
    return hashlib.sha256(weights.numpy().tobytes()).hexdigest()[:16]


def train(options: argparse.Namespace) -> None:
    torch.manual_seed(options.replica)  # torchft starts all from one replica's weights.
    model = nn.Sequential(nn.Linear(FEATURES, WIDTH), nn.Tanh(), nn.Linear(WIDTH, 1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.03)
    group_class = ProcessGroupWeft if options.backend == "weft" else torchft.ProcessGroupGloo
    store = torch.distributed.TCPStore(options.address, 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        pg=group_class(timedelta(seconds=options.timeout)),
        state_dict=model.state_dict,
        load_state_dict=model.load_state_dict,
        min_replica_size=2,
        replica_id=f"replica{options.replica}",
        rank=0,
        world_size=1,
        store_addr=options.address,
        store_port=store.port,
        hostname=options.address,
    )
    parallel = model if options.no_ddp else torchft.DistributedDataParallel(manager, model)
    committing = torchft.Optimizer(manager, optimizer)

    while (step := manager.current_step()) < options.steps:
        inputs = torch.randn(BATCH, FEATURES)
        committing.zero_grad()  # Asks the lighthouse who takes part in this step.
        loss = nn.functional.mse_loss(parallel(inputs), torch.sin(inputs[:, :8].sum(1, True) / 3))
        time.sleep(options.compute)
        loss.backward()
        if options.no_ddp:
            for work in [manager.allreduce(parameter.grad) for parameter in model.parameters()]:
                work.wait()
        committing.step()  # Does nothing if the step has failed.
        if manager.current_step() > step:
            print(
                f"step {manager.current_step()} replicas {manager.num_participants()} "
                f"weights {digest_of(model)} loss {loss:.4f} time {time.time():.3f}",
                flush=True,
            )
    manager.shutdown()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--replica", type=int, required=True)
    parser.add_argument("--backend", choices=["weft", "gloo"], default="weft")
    parser.add_argument("--address", default="127.0.0.1", help="where other replicas reach this one")
    parser.add_argument("--timeout", type=float, default=5, help="of an all-reduce, in seconds")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--compute", type=float, default=0.2, help="seconds, as of a larger model")
    parser.add_argument(
        "--no-ddp", action="store_true", help="torchft's DDP does not survive Gloo's errors"
    )
    train(parser.parse_args())
