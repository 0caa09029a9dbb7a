"""Two receives into one buffer time out if the second's sender must finish before the first's begins.

PyTorch's backend follows the library in this. In the control each receive has its own buffer."""
import os, sys
import numpy
import wlib

wlib.load(sys.argv[1])


def completes(fabric: wlib.Fabric, shares: bool) -> bool:
    key, buffers = os.urandom(16), numpy.zeros((3, 8), numpy.float32)
    receiver, *senders = [fabric.client(host).join(key, host, [0, 1, 2], 3) for host in range(3)]
    receives = [receiver.receive(buffers[0], 1), receiver.receive(buffers[0 if shares else 1], 2)]
    print(results := [each.send(buffers[2], 0).wait() for each in reversed(senders)] + wlib.wait_all(receives))
    return set(results) == {"OK"}


with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=1) as fabric:
    control, shared = [completes(fabric, shares) for shares in (False, True)]
sys.exit(2 if not control else int(not shared))
