"""Two ranks of three cannot go on without one that has left before the group's first collective.

In the control it leaves after a barrier."""
import ctypes, os, sys
from concurrent.futures import ThreadPoolExecutor
import wlib

library = wlib.load(sys.argv[1])
library.weft_group_shrink.argtypes = [ctypes.c_void_p, ctypes.c_uint64, ctypes.c_double, ctypes.c_void_p, ctypes.c_void_p]


def shrink(group: wlib.Group) -> str:
    return wlib.NAMES[library.weft_group_shrink(group.h, 0, 0, ctypes.byref(ctypes.c_uint64()), ctypes.byref(ctypes.c_void_p()))]


def go_on(fabric: wlib.Fabric, have_met: bool) -> bool:
    key = os.urandom(16)
    ranks = [fabric.client(host).join(key, host, [0, 1, 2], 20) for host in range(3)]
    assert not have_met or set(wlib.wait_all([each.barrier() for each in ranks])) == {"OK"}
    ranks.pop().close()
    print(results := list(ThreadPoolExecutor(2).map(shrink, ranks)))
    return results == ["OK", "OK"]


with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=1) as fabric:
    control, early = [go_on(fabric, have_met) for have_met in (True, False)]
sys.exit(2 if not control else int(not early))
