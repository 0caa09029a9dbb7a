"""A daemon whose only rank died while it was down does not answer in the vote. If another host has the blame, all wait a timeout for it.

In the control that daemon stays up."""
import multiprocessing, os, signal, sys, time
import wlib
from wlib import step

library = wlib.load(sys.argv[1])
HOSTS, TIMEOUT = [0, 1, 2, 3], 8


def last_rank(fabric: wlib.Fabric, group_id: bytes) -> None:
    step([fabric.client(3).join(group_id, 3, HOSTS, TIMEOUT)])
    signal.pause()


def seconds_lost(fabric: wlib.Fabric, restarts: bool) -> float:
    group_id = os.urandom(16)
    (process := multiprocessing.Process(target=last_rank, args=(fabric, group_id), daemon=True)).start()
    groups = [fabric.client(host).join(group_id, host, HOSTS, TIMEOUT) for host in HOSTS[:-1]]
    assert step(groups) == {0}
    if restarts:
        fabric.fault("kill", "host3", "--for", "500ms")
        time.sleep(0.2)
    process.kill()
    library.weft_group_destroy(groups.pop().h)
    began = time.time()
    assert step(groups) == {0}
    print(f"restarts: {restarts}; the step took {time.time() - began:.1f} s")
    return time.time() - began


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2) as fabric:
    control, case = seconds_lost(fabric, False), seconds_lost(fabric, True)
sys.exit(2 if control > TIMEOUT / 2 else int(case > TIMEOUT))
