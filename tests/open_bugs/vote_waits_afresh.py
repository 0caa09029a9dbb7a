"""A stuck rank should cost two timeouts. But each new proposer waits afresh, so brief restarts put the decision off for as long as they recur.

The control has no restarts."""
import os, sys, time
import wlib
from wlib import step

wlib.load(sys.argv[1])
HOSTS, TIMEOUT = [0, 1, 2], 3


def timeouts_waited(fabric: wlib.Fabric, restarts_at: range) -> float:
    group_id = os.urandom(16)
    groups = [fabric.client(host).join(group_id, host, HOSTS, TIMEOUT) for host in HOSTS]
    assert step(groups) == {0}
    for second in restarts_at:
        for host in HOSTS[:-1]:
            fabric.fault("kill", f"host{host}", "--after", f"{second}s", "--for", "20ms")
    began = time.time()
    assert step(groups[:-1]) == {0}
    waited = (time.time() - began) / TIMEOUT
    print(f"{len(restarts_at)} restarts of 20 ms: {waited:.1f} timeouts")
    return waited


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2) as fabric:
    control, case = timeouts_waited(fabric, range(0)), timeouts_waited(fabric, range(5, 14, 2))
sys.exit(2 if control > 3 else int(case > 4))
