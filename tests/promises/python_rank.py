"""python_rank.py numpy|torch MEETING RANK HOST...: one rank of the episode `python_ranks`.

It prints "joined", and then "right" if ten seconds of sums were. The last rank then exits, and the others print their next error.
"""

import sys
import time

import numpy as np
import weft

library, meeting, rank, hosts = sys.argv[1], sys.argv[2], int(sys.argv[3]), list(map(int, sys.argv[4:]))

if library == "numpy":
    group = weft.connect().join(bytes.fromhex(meeting), rank, hosts, timeout=600)

    def add(array):
        return group.allreduce(array).wait()

else:
    import torch
    import torch.distributed as dist
    import weft.torch_backend

    weft.torch_backend.register()
    dist.init_process_group("weft", init_method=meeting, rank=rank, world_size=len(hosts))

    def check_chain(count: int) -> None:
        """Each call reads what the one before it has yet to write."""
        n, values = len(hosts), torch.arange(count)
        parts = [len(each) for each in values.tensor_split([count // 7, count // 3][: n - 1])]
        total, routed = values * (rank + 1), torch.empty(n * parts[rank], dtype=torch.int64)
        first, second = torch.empty_like(values), torch.empty_like(values)
        works = [
            dist.all_reduce(total, async_op=True),
            dist.all_to_all_single(routed, total, [parts[rank]] * n, parts, async_op=True),
            dist.all_reduce(total, async_op=True),
            dist.isend(total, (rank + 1) % n, tag=1),
            dist.isend(values, (rank + 1) % n, tag=2),
            dist.irecv(second, (rank - 1) % n, tag=2),
            dist.irecv(first, (rank - 1) % n, tag=1),
        ]
        for work in reversed(works):
            work.wait()
        right = values * sum(range(n + 1))
        assert torch.equal(routed, right.split(parts)[rank].repeat(n)), "a wrong all-to-all"
        assert torch.equal(first, right * n) and torch.equal(second, values), "a wrong message"

    def add(array):
        if len(array) > 1:  # Not while joining, where a wrong answer would count as a failed set-up.
            check_chain(4 * len(array))
        subgroup = dist.new_group() if len(array) % 20 == 0 else None
        dist.all_reduce(torch.from_numpy(array), group=subgroup)
        if subgroup:
            dist.destroy_process_group(subgroup)
        return array


def is_over(end):
    return add(np.array([time.monotonic() > end], np.int64))[0] > 0


is_over(0)
print("joined", flush=True)
try:
    lengths, end = np.random.default_rng(1), time.monotonic() + 10
    while not is_over(end):
        values = np.arange(int(2 ** lengths.uniform(0, 17)))
        assert np.array_equal(add(values * (rank + 1)), values * sum(range(len(hosts) + 1))), "a wrong sum"
    print("right", flush=True)
    time.sleep(2)
    if rank == len(hosts) - 1:
        sys.exit(1)
    is_over(0)
except Exception as error:
    print(repr(error), flush=True)
