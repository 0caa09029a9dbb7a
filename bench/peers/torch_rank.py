"""One PyTorch rank, timed and checked as in steps.h.
Usage: torch_rank.py DIR BYTES STEPS RANK SIZE gloo|weft"""
import sys
import time

import torch
import torch.distributed as distributed

folder, backend = sys.argv[1], sys.argv[6]
size_in_bytes, steps, rank, size = map(int, sys.argv[2:6])
distributed.init_process_group(backend, f"file://{folder}/store", rank=rank, world_size=size)
pattern = torch.arange(size_in_bytes // 4, dtype=torch.int32).remainder_(1021).float()
tensor = torch.empty_like(pattern)
with open(f"{folder}/rank{rank}", "w") as report:
    for step in range(steps + 1):
        torch.add(pattern, rank + step, out=tensor)
        distributed.barrier()
        start = time.monotonic()
        distributed.all_reduce(tensor)
        elapsed = time.monotonic() - start
        distributed.barrier()
        correct = tensor.sub_(size * step + size * (size - 1) // 2).div_(size).equal(pattern)
        print(elapsed, int(correct), file=report, flush=True)
distributed.barrier()
