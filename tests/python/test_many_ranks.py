"""Gather, scatter and uneven all-to-all, in a group of thousands.

So many PyTorch processes would not fit on a machine. Rank 0 is the real backend, and the others are
stand-ins that use the NumPy API. For 2,048 hosts of eight ranks, set WEFT_TEST_RANKS=16384.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Callable

import pytest
import torch
import torch.distributed as dist

import weft
from fabrics import wait_for

RANKS = int(os.environ.get("WEFT_TEST_RANKS", "2048"))
HOSTS = [rank // 512 for rank in range(RANKS)]
RANKS_PER_CLIENT = 64
SECONDS = 600

pytestmark = pytest.mark.timeout(1800)


def join_the_others(fabric, store):
    """Returns the group of each rank from 1 up."""
    prefix = wait_for(lambda: [key for key in store.list_keys() if key.endswith("/offer")])[0][:-5]
    offer = store.get(prefix + "offer").decode()
    groups, clients = [], {}
    for rank in range(1, RANKS):
        store.set(f"{prefix}{offer}/{rank}", f"{HOSTS[rank]} {rank}")
        store.set(f"{prefix}{offer}/{rank}/done", "")
    for rank in range(1, RANKS):
        if rank // RANKS_PER_CLIENT not in clients:
            clients[rank // RANKS_PER_CLIENT] = weft.connect(fabric.socket(HOSTS[rank]))
        client = clients[rank // RANKS_PER_CLIENT]
        groups.append(client.join(bytes.fromhex(offer), rank, HOSTS, timeout=SECONDS))
    return groups, clients.values()


def test_a_rank_exchanges_with_thousands(make_fabric, monkeypatch):
    fabric = make_fabric(hosts_per_leaf=HOSTS[-1] // 2 + 1)
    monkeypatch.setenv("WEFT_SOCKET", str(fabric.socket(0)))
    store = dist.HashStore()
    with ThreadPoolExecutor() as pool:
        forming = pool.submit(dist.init_process_group, "weft", store=store, rank=0,
                              world_size=RANKS, timeout=timedelta(seconds=SECONDS))
        groups, clients = join_the_others(fabric, store)
        forming.result()

    def check(work: dist.Work, start: Callable[[weft.Group], weft.Request]) -> None:
        for request in [start(group) for group in groups]:
            request.wait()
        work.wait()

    parts = torch.arange(10 * RANKS).view(RANKS, 10)
    gathered, scattered = torch.zeros_like(parts), torch.zeros_like(parts)
    check(dist.gather(parts[0], list(gathered), async_op=True),
          lambda group: group.gather(parts[group.rank].numpy(), 0))
    check(dist.scatter(scattered[0], list(parts), async_op=True),
          lambda group: group.scatter(None, 0, scattered[group.rank].numpy()))
    assert gathered.equal(parts) and scattered.equal(parts)

    splits = [rank % 7 for rank in range(RANKS)]
    outward, inward = torch.rand(2, sum(splits))
    at_others, at_root = torch.zeros(2, sum(splits))
    sent, received = inward.split(splits), at_others.split(splits)

    def exchange_with_the_root(group: weft.Group) -> weft.Request:
        counts = [splits[group.rank]] + [0] * (RANKS - 1)
        return group.alltoall(sent[group.rank].numpy(), received[group.rank].numpy(),
                              counts=counts, out_counts=counts)

    check(dist.all_to_all_single(at_root, outward, splits, splits, async_op=True), exchange_with_the_root)
    assert at_others.equal(outward) and at_root.equal(inward)

    dist.destroy_process_group()
    for client in clients:
        client.close()
