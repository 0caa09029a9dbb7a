"""A step whose broadcast has lost its root should fail on every rank. But a rank that learnt of the loss in the last step's barrier
names another process by the same number. It gets no error, and meets whatever step the others make next.

`shrink` stands for that barrier's failure, which is a race. In the control no rank learns early."""
import importlib, sys
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import wlib

sys.path.insert(0, f"{sys.argv[1]}/python")
weft = importlib.import_module("weft")
library = weft._library.load(f"{sys.argv[1]}/build/libweft.so")
weft._library.load = lambda path: library
HOSTS = [0, 1, 2]


def fails(group: "weft.Group") -> bool:
    try:
        group.step(np.zeros(3), root=0)
    except weft.Error:
        group.step(np.zeros(3), root=0)
        return True
    return False


def outcomes(fabric: wlib.Fabric, learns_early: bool) -> set[bool]:
    clients = [weft.connect(fabric.sock(host)) for host in HOSTS]
    group_id = clients[0].draw_group_id()
    root, first, second = (client.join(group_id, rank, HOSTS, timeout=30) for rank, client in enumerate(clients))
    with ThreadPoolExecutor(len(HOSTS)) as pool:
        assert not any(pool.map(fails, (root, first, second)))
        root.close()
        if learns_early:
            first, _ = first.shrink(1)
        failed = list(pool.map(fails, (first, second)))
    print(f"one learns early: {learns_early}; the step fails: {failed}")
    for client in clients:
        client.close()
    return set(failed)


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2) as fabric:
    control, case = outcomes(fabric, False), outcomes(fabric, True)
sys.exit(2 if control != {True} else int(len(case) > 1))
