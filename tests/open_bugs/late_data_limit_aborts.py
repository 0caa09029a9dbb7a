"""A process that sets `ulimit -d` after it has allocated, to less than its heap, is aborted when its daemon freezes under an operation on part of a page.

The control sets no limit, and gets UNAVAILABLE."""
import os, resource, signal, sys
import numpy as np
import wlib

wlib.load(sys.argv[1])


def meets_frozen_daemon(fabric, is_limited):
    if (child := os.fork()) == 0:
        client = fabric.client(0)
        group, buffer = client.join(os.urandom(16), 0, [0, 1], 1), client.alloc(2 << 30, np.uint8)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        fabric.signal("host0", signal.SIGSTOP)
        request = group.receive(buffer[:100_000], 1)
        if is_limited:
            resource.setrlimit(resource.RLIMIT_DATA, (1 << 20, 1 << 20))
        os._exit(request.wait() != "UNAVAILABLE")
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    fabric.signal("host0", signal.SIGCONT)
    return status


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, limited = [meets_frozen_daemon(fabric, is_limited) for is_limited in (False, True)]
print(f"the control ended with {control}, and the limited process with {limited}")
sys.exit(2 if control != 0 else int(limited != 0))
