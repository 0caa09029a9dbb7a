"""Prints how many ranks take part in an all-reduce, for ever."""
import time

import torch
import torch.distributed as dist

dist.init_process_group("weft")
while True:
    dist.all_reduce(count := torch.ones(1, dtype=torch.int64))
    print(f"{count.item()} ranks", flush=True)
    time.sleep(0.05)
