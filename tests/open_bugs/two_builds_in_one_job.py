"""A broadcast fails if its root has the library of 0.4.1 as it was at 65348d06, and another host's rank this one.

WEFT_EARLIER names a built checkout of that commit. In the control both ranks have its library."""
import os, sys
from concurrent.futures import ProcessPoolExecutor
import numpy as np
import wlib


def broadcast(checkout: str, socket: str, key: bytes, rank: int) -> str:
    wlib.load(checkout)
    client = wlib.Client(socket, 10)
    group = client.join(key, rank, [0, 1], 20)
    assert group.barrier().wait() == "OK"
    outcome = group.broadcast(np.ones(4, np.int32), 0).wait()
    client.close()
    return outcome


def outcomes(fabric: wlib.Fabric, checkouts: list[str]) -> list[str]:
    with ProcessPoolExecutor(2) as ranks:
        print(both := list(ranks.map(broadcast, checkouts, map(fabric.sock, range(2)), [os.urandom(16)] * 2, range(2))))
    return both


if __name__ == "__main__":
    if not (earlier := os.environ.get("WEFT_EARLIER")):
        sys.exit(2)
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
        control, mixed = [outcomes(fabric, [earlier, other]) for other in (earlier, sys.argv[1])]
    sys.exit(2 if control != ["OK", "OK"] else int(mixed != control))
