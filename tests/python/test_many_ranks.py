"""Gather, scatter and uneven all-to-all, in a group far larger than a client's 1,024 requests.

So many PyTorch processes would not fit on a machine. Rank 0 is the real backend, and the others are
stand-ins that start, through the NumPy API, just the operations that the backend would start towards
rank 0. For 2,048 hosts of eight ranks, set WEFT_TEST_RANKS=16384.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy
import pytest
import torch
import torch.distributed as dist

import weft
from fabrics import wait_for
from weft.torch_backend.channels import derived_id
from weft.torch_backend.roll_calls import roll_call

RANKS = int(os.environ.get("WEFT_TEST_RANKS", "2048"))
HOSTS = [rank // 512 for rank in range(RANKS)]
RANKS_PER_CLIENT = 64
SECONDS = 600

pytestmark = pytest.mark.timeout(1800)


def join_the_others(fabric, store):
    """Returns the two groups of each rank from 1 up."""
    prefix = wait_for(lambda: [key for key in store.list_keys() if key.endswith("/offer")])[0][:-5]
    offer = store.get(prefix + "offer").decode()
    groups, clients = {}, {}
    for rank in range(1, RANKS):
        store.set(f"{prefix}{offer}/{rank}", f"{HOSTS[rank]} {rank}")
        store.set(f"{prefix}{offer}/{rank}/done", "")
    for rank in range(1, RANKS):
        if rank // RANKS_PER_CLIENT not in clients:
            clients[rank // RANKS_PER_CLIENT] = weft.connect(fabric.socket(HOSTS[rank]))
        client = clients[rank // RANKS_PER_CLIENT]
        groups[rank] = [client.join(derived_id(bytes.fromhex(offer), purpose), rank, HOSTS,
                                    timeout=SECONDS) for purpose in ("main", "steps")]
    return groups, clients.values()


def play_the_others(groups, collective, sent, received):
    requests = []
    for rank, (main, steps) in groups.items():
        requests.append(roll_call(main, collective))
        if collective == "all_to_all":  # The vote on whether all parts are equal.
            requests.append(steps.allreduce(numpy.zeros(1, numpy.uint8), op="min"))
        if sent:
            requests.append(steps.send(sent[rank].numpy(), 0))
        if received:
            requests.append(steps.receive(received[rank].numpy(), 0))
    for request in requests:
        request.wait()
    vote_until_all_are_done([steps for _, steps in groups.values()])


def vote_until_all_are_done(groups: list[weft.Group]) -> None:
    fronts = set()
    while fronts != {RANKS}:
        votes = [group.allreduce(numpy.array([RANKS], numpy.int32), op="min") for group in groups]
        fronts = {int(vote.wait()[0]) for vote in votes}


def test_a_rank_exchanges_with_thousands(make_fabric, monkeypatch):
    fabric = make_fabric(hosts_per_leaf=HOSTS[-1] // 2 + 1)
    monkeypatch.setenv("WEFT_SOCKET", str(fabric.socket(0)))
    store = dist.HashStore()
    with ThreadPoolExecutor() as pool:
        forming = pool.submit(dist.init_process_group, "weft", store=store, rank=0,
                              world_size=RANKS, timeout=timedelta(seconds=SECONDS))
        groups, clients = join_the_others(fabric, store)
        forming.result()

    def check(collective, start, sent, received):
        work = start()
        play_the_others(groups, collective, sent, received)
        work.wait()

    parts = torch.arange(10 * RANKS).view(RANKS, 10)
    gathered, scattered = torch.zeros_like(parts), torch.zeros_like(parts)
    check("gather", lambda: dist.gather(parts[0], list(gathered), async_op=True), list(parts), None)
    check("scatter", lambda: dist.scatter(scattered[0], list(parts), async_op=True),
          None, list(scattered))
    assert gathered.equal(parts) and scattered.equal(parts)

    splits = [rank % 7 for rank in range(RANKS)]
    outward, inward = torch.rand(2, sum(splits))
    at_others, at_root = torch.zeros(2, sum(splits))
    check("all_to_all", lambda: dist.all_to_all_single(at_root, outward, splits, splits, async_op=True),
          inward.split(splits), at_others.split(splits))
    assert at_others.equal(outward) and at_root.equal(inward)

    dist.destroy_process_group()
    for client in clients:
        client.close()
