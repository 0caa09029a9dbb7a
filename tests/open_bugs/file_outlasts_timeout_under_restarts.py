"""Promised: a file send that makes no progress for its timeout fails. Each restart of the sender's daemon starts that clock again.

The receiver is cut off, the timeout is 2 s, and the sender's daemon is killed every second. The control has no kills."""
import sys

import wlib


def ends(fabric, name, restarts):
    request = fabric.client(0).send_file(name, 1, fabric.root + "/source", name, 2)
    for _ in range(10):
        if request.wait(1) != "PENDING":
            return True
        if restarts:
            fabric.fault("kill", "host0", "--for", "100ms")
    print(f"{name}: still pending after five timeouts")
    return False


wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
    with open(fabric.root + "/source", "wb") as file:
        file.write(b"x" * 5000)
    fabric.fault("blackhole", "host1-leaf1")
    status = 2 if not ends(fabric, "control", False) else not ends(fabric, "restarts", True)
sys.exit(status)
