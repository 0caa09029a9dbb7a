"""Promised: a named algorithm errs no more than a balanced tree of additions.

A float32 sum by `ring` on 64 hosts has over twice such a tree's RMS error. The control is the same sum by `auto`."""
import os
import sys

import numpy as np
import wlib

HOSTS, COUNT, SUM, AUTO, RING = 64, 8192, 0, 0, 1
library = wlib.load(sys.argv[1])
inputs = np.random.default_rng(0).standard_normal((HOSTS, COUNT), np.float32)


def error_of(result: np.ndarray) -> float:
    return float(np.std(result - inputs.sum(axis=0, dtype=np.float64)))


tree = inputs
while len(tree) > 1:
    tree = tree[::2] + tree[1::2]

with wlib.Fabric(sys.argv[1], 8, 2, 8, rate="10Mbps") as fabric:
    key, hosts, outputs = os.urandom(16), list(range(HOSTS)), np.zeros_like(inputs)
    clients = [fabric.client(host) for host in hosts]
    groups = [client.join(key, rank, hosts, 60) for rank, client in enumerate(clients)]
    errors = {}
    for algorithm in (AUTO, RING):
        requests = [wlib.start(library.weft_allreduce, group.h, inputs[rank].ctypes.data, outputs[rank].ctypes.data,
                               COUNT, wlib.F32, SUM, algorithm) for rank, group in enumerate(groups)]
        if set(wlib.wait_all(requests)) != {"OK"}:
            sys.exit(2)
        errors[algorithm] = error_of(outputs[0]) / error_of(tree[0])
    print(f"over a tree's error: auto {errors[AUTO]:.2f}, ring {errors[RING]:.2f}")
    sys.exit(2 if errors[AUTO] > 1 else int(errors[RING] > 1.05))
