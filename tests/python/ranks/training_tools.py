"""One rank of a job that compiles its model, profiles it, and saves it in the background."""
import sys

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

BACKEND, FOLDER = sys.argv[1:]
dist.init_process_group(BACKEND)
RANK, SIZE = dist.get_rank(), dist.get_world_size()


class Model(torch.nn.Sequential):
    """Under DistributedDataParallel, torch.compile finds nothing to do in PyTorch's own classes."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return super().forward(inputs)


def make_model(seed=0):
    torch.manual_seed(seed)
    return Model(torch.nn.Linear(16, 32), torch.nn.Tanh(), torch.nn.Linear(32, 4))


def gradients(model, ranks):
    model.zero_grad()
    inputs = [torch.randn(8, 16, generator=torch.Generator().manual_seed(rank)) for rank in ranks]
    model(torch.cat(inputs)).square().mean().backward()
    return [parameter.grad for parameter in model.parameters()]


def compiled():
    model = torch.compile(DistributedDataParallel(make_model()))
    for _ in range(3):
        torch.testing.assert_close(gradients(model, [RANK]), gradients(make_model(), range(SIZE)))
    assert torch._dynamo.utils.counters["stats"]["unique_graphs"] > 0


def profiled():
    model = DistributedDataParallel(make_model())
    with torch.profiler.profile(record_shapes=True) as profile:
        gradients(model, [RANK])
    [event] = [event for event in profile.events() if event.name == "weft:all_reduce"]
    assert event.input_shapes == [[sum(parameter.numel() for parameter in model.parameters())]]
    assert event.time_range.elapsed_us() > 0


def sharded_tensor_gathered():
    spec = ChunkShardingSpec(0, [f"rank:{rank}/cpu" for rank in range(SIZE)])
    whole = torch.zeros(SIZE, 2) if RANK == 0 else None
    sharded_tensor.ones(spec, SIZE, 2).gather(0, whole)
    assert whole is None or whole.eq(1).all()


def saved_in_the_background():
    mesh = dist.init_device_mesh("cpu", [SIZE])
    model, loaded = (fully_shard(make_model(seed), mesh=mesh) for seed in (0, 1))
    # It works from another thread, so it needs a group of its own, with any backend.
    saving = checkpoint.async_save(model.state_dict(), checkpoint_id=FOLDER,
                                   process_group=dist.new_group())
    gradients(model, [RANK])
    saving.result()
    checkpoint.async_save(model.state_dict(), checkpoint_id=f"{FOLDER}/again").result()
    checkpoint.load(loaded.state_dict(), checkpoint_id=FOLDER)
    for found, expected in zip(loaded.parameters(), make_model().parameters(), strict=True):
        assert found.full_tensor().equal(expected)


compiled()
profiled()
sharded_tensor_gathered()
saved_in_the_background()
dist.destroy_process_group()
print("all well")
