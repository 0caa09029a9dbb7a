"""One rank that repeats and checks whatever takes several steps, until rank 0 finds a file."""
import os
import sys

import torch
import torch.distributed as dist

dist.init_process_group("weft")
RANK, SIZE = dist.get_rank(), dist.get_world_size()


def message(sender, receiver, step):
    return torch.full([(sender + 2 * receiver + step) % 4 * 3000], 1000 * step + 10 * sender + receiver)


def exchange(step):
    expected = [message(peer, RANK, step) for peer in range(SIZE)]
    received = [torch.empty_like(each) for each in expected]
    dist.all_to_all(received, [message(RANK, peer, step) for peer in range(SIZE)])
    assert all(map(torch.equal, received, expected))


def serve(step):
    server = step % SIZE
    if RANK != server:
        dist.send(torch.full([5000], 10 * step + RANK), server, tag=3)
        return
    tensor, senders = torch.empty(5000, dtype=torch.int64), set()
    for _ in range(SIZE - 1):
        senders.add(sender := dist.recv(tensor, tag=3))
        assert (tensor == 10 * step + sender).all()
    assert len(senders) == SIZE - 1


def sum_sparse(step):
    def part(rank):
        return (torch.arange(500) % (rank + 2) == 0) * float(step + rank)

    tensor = part(RANK).to_sparse()
    dist.all_reduce(tensor)
    assert tensor.to_dense().equal(sum(map(part, range(SIZE))))


step, stop = 0, torch.tensor(False)
while not stop:
    exchange(step)
    serve(step)
    sum_sparse(step)
    dist.monitored_barrier()
    print(f"step {step} loss 0", flush=True)
    step, stop = step + 1, torch.tensor(os.path.exists(sys.argv[1]))
    dist.broadcast(stop, 0)
