"""Promised (P244, P129): if ranks make different calls in a step, or a broadcast's root is lost, every rank gets an error.

Of three ranks, rank 2 leaves. Rank 0 makes a step that broadcasts from it, and rank 1 a step of no calls, which succeeds.
In the control rank 2 stays."""
import ctypes as C
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import corelib


def step(rank: corelib.Rank, has_call: bool) -> str:
    values = np.ones(4, np.uint8)
    buffer = corelib.Buffer(values.ctypes.data, values.size)
    call = corelib.Call(corelib.KINDS.index("broadcast"), corelib.TYPES.index("u8"), C.addressof(buffer), 1, C.addressof(buffer), 1, rank=2)
    return corelib.STATUS[corelib.L.weft_step(rank.handle, C.byref(call), C.c_size_t(has_call), None, None)]


def outcomes(fabric: corelib.Fabric, root_leaves: bool) -> list[str]:
    ranks = fabric.group([0, 1, 2])
    assert set(corelib.wait_all([each.start("barrier") for each in ranks])) == {"OK"}
    if root_leaves:
        ranks.pop().close()
    with ThreadPoolExecutor(3) as threads:
        found = list(threads.map(step, ranks, [True, False, True]))
    print(found)
    return found


def shows_bug(checkout: str) -> bool:
    with corelib.Fabric(checkout) as fabric:
        assert "OK" not in outcomes(fabric, False)
        return "OK" in outcomes(fabric, True)


corelib.main(shows_bug)
