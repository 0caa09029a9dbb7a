"""A rank's memory grows with every tag that it has ever used in a group, if the tags are not neighbours.

The control uses consecutive tags."""
import ctypes, os, sys
import wlib

sys.path.append(os.path.join(sys.argv[1], "python"))
from weft._calls import Call, Kind  # noqa: E402

library = wlib.load(sys.argv[1])
library.weft_start.argtypes = [ctypes.c_void_p] * 3
TAGS = 70_000


def bytes_for_a_tag(fabric: wlib.Fabric, step: int) -> float:
    group, resident = fabric.client(0).join(os.urandom(16), 0, [0], 60), []
    for first in 0, TAGS, 2 * TAGS:
        for batch in range(first, first + TAGS, 100):
            calls = [Call(kind, tag=step * tag) for tag in range(batch, batch + 100) for kind in (Kind.SEND, Kind.RECEIVE)]
            assert set(wlib.wait_all([wlib.start(library.weft_start, group.h, ctypes.byref(each)) for each in calls])) == {"OK"}
        resident.append(int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE"))
    growth = (resident[2] - resident[1]) / TAGS
    print(f"tags {step} apart: {growth:.0f} bytes each")
    return growth


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, scattered = [bytes_for_a_tag(fabric, step) for step in (1, 2)]
sys.exit(2 if control > 40 else int(scattered > 40))
