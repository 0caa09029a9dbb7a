"""PyTorch, as a tenant: asynchronous operations that do not fit in the tenant's 8,192 requests fail their group, and do not wait their turn.

Broken: docs/python.md, "Any number of operations may be started: those that do not fit wait their turn".
Twenty ranks on host0 start 300 small all-reduces in each of two groups, while the rank on host1 is late.
The controls are the same job as the operator, and eight ranks of the tenant with five groups. Needs root.
"""
import datetime, multiprocessing, os, socket, sys, time
import torchjob


def run(fabric, hosts, function, *arguments, user=0, timeout=100, limit=200):
    """Forks the ranks, which spares each the import of PyTorch. Returns the set of their outcomes."""
    os.environ["OMP_NUM_THREADS"] = "1"; sys.path.insert(0, fabric.root + "/site"); os.chmod(fabric.root, 0o755)
    import torch.distributed as dist, weft.torch_backend.backend, weft._library
    weft.torch_backend.register(); weft._library.library()
    with socket.socket() as probe: probe.bind(("127.0.0.1", 0)); port = probe.getsockname()[1]
    outcomes = multiprocessing.Queue()
    def rank_main(rank):
        os.environ["WEFT_SOCKET"] = fabric.sock(hosts[rank])
        if user: os.setuid(user)
        store = dist.TCPStore("127.0.0.1", port, len(hosts), rank == 0)
        dist.init_process_group("weft", store=store, rank=rank, world_size=len(hosts), timeout=datetime.timedelta(seconds=timeout))
        try: outcomes.put(function(rank, *arguments))
        except RuntimeError as error: outcomes.put(repr(error))
    ranks = [multiprocessing.Process(target=rank_main, args=(rank,)) for rank in range(len(hosts))]
    for each in ranks: each.start()
    try: return {outcomes.get(timeout=limit) for _ in ranks}
    finally:
        for each in ranks: each.kill(); each.join()


def many(rank, count):
    import torch, torch.distributed as dist
    groups = [dist.new_group() for _ in range(count)]
    dist.barrier()
    if rank == 0: time.sleep(5)
    tensors = torch.ones(count, 300, 4)
    works = [dist.all_reduce(each, group=group, async_op=True) for group, rows in zip(groups, tensors) for each in rows]
    for work in works: work.wait()
    dist.barrier()
    return "well" if (tensors == dist.get_world_size()).all() else "wrong"


def judge(fabric):
    def is_well(user, ranks, groups):
        said = run(fabric, [1] + [0] * ranks, many, groups, user=user); print(f"user {user}, {ranks} ranks, {groups} groups:", said, flush=True)
        return said == {"well"}
    assert is_well(0, 20, 2) and is_well(2001, 8, 5)
    return not is_well(2001, 20, 2)


torchjob.main(judge, extra=["--shared"])
