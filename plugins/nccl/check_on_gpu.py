#!/usr/bin/env python3
"""Runs real NCCL over a local fabric, through PyTorch, and checks every element.

    python3 plugins/nccl/check_on_gpu.py build

One GPU is enough: each rank gets an NCCL_HOSTID of its own, so NCCL takes them for separate
machines and sends everything through the network. In mid-run a link is blackholed and a daemon is
killed and restarted. With NCCL_COLLNET_ENABLE=1, NCCL may hand its all-reduces to Weft.
"""
import argparse
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def play(weft):
    import torch
    import torch.distributed as distributed

    device = torch.device("cuda", 0)
    distributed.init_process_group("nccl", device_id=device)
    rank, size = distributed.get_rank(), distributed.get_world_size()

    def say(text):
        if rank == 0:
            print(text, flush=True)

    def check_all(count, seed):
        random = torch.Generator().manual_seed(seed)
        values = torch.randint(-99, 99, (size, size, count), generator=random).float().to(device)
        own = values[rank]
        summed, copied = own.clone(), own.clone()
        part, gathered, exchanged = (torch.empty_like(like) for like in (own[0], own, own))
        distributed.all_reduce(summed)
        distributed.broadcast(copied, 1)
        distributed.reduce_scatter_tensor(part, own.flatten())
        distributed.all_gather_into_tensor(gathered.view(-1), own[0])
        distributed.all_to_all_single(exchanged, own)
        assert summed.equal(values.sum(0)) and copied.equal(values[1])
        assert part.equal(values.sum(0)[rank]) and gathered.equal(values[:, 0])
        assert exchanged.equal(values[:, rank])

    say(f"NCCL {'.'.join(map(str, torch.cuda.nccl.version()))}, {size} ranks")
    for count in (1, 100, 10_000, 1_000_000):
        started = time.monotonic()
        check_all(count, count)
        say(f"five collectives of {4 * size * count} B: right, {time.monotonic() - started:.2f} s")

    if rank == 0:
        for fault in ("blackhole leaf0>spine0 --after 200ms",
                      "kill host1 --after 700ms --for 500ms --disk empty"):
            subprocess.run([weft, "fault", *fault.split()], check=True)
    for step in range(12):
        check_all(1_000_000, step)
    say("twelve more rounds, with a blackhole and a restart: right")
    distributed.destroy_process_group()


def launch(weft, ranks):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(
            WEFT_FABRIC=f"{folder}/fabric", NCCL_NET_PLUGIN="weft", NCCL_NET="Weft", NCCL_NET_PLUGIN_REF_COUNT="1",
            LD_LIBRARY_PATH=f"{weft.parent}:{os.environ.get('LD_LIBRARY_PATH', '')}".rstrip(":"),
            NCCL_SOCKET_IFNAME="lo", MASTER_ADDR="127.0.0.1", MASTER_PORT=str(port),
            WORLD_SIZE=str(ranks))
        subprocess.run([weft, "up", "--leaves", str(ranks), "--spines", "2", "--hosts-per-leaf", "1",
                        "--link-rate", "1Gbps"], check=True)
        players = [subprocess.Popen([sys.executable, __file__, weft.parent, "--as-rank"],
                                    env=os.environ | {
                                        "RANK": str(rank), "NCCL_HOSTID": f"host{rank}",
                                        "WEFT_SOCKET": f"{folder}/fabric/host{rank}/socket"})
                   for rank in range(ranks)]
        try:
            return any(player.wait(timeout=120) for player in players)
        finally:
            for player in players:
                player.kill()
            subprocess.run([weft, "status"])
            subprocess.run([weft, "down"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("build", type=Path, help="the folder with weft and libnccl-net-weft.so")
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--as-rank", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    program = options.build.resolve() / "weft"
    sys.exit(play(program) if options.as_rank else launch(program, options.ranks))
