"""On two planes, a host's port in plane1 drops only the data class. A job with a short call every 0.3 s has just lost packets there.

`weft drain plane0` calls that safe, and the plane carries the job's data. With calls back to back, the control, it waits
and refuses. A second argument, `rack`, puts the control's hosts in one rack. It needs root."""
import contextlib
import re
import sys
import tempfile
import time
from pathlib import Path

import apilib
from namespaces import CAN_MAKE_NAMESPACES, namespace_of
from operating import Job


def is_confirmed(peer: int, pause: float = 0) -> bool:
    program = Path(sys.argv[1]).resolve() / "build/weft"
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(apilib.Fabric(program, Path(folder) / "fabric")) as fabric:
        fabric.up("--switches", "kernel", "--planes", 2, "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)

        def count(plane: int, what: str) -> int:
            leaf = namespace_of(fabric, f"leaf{2 * plane + peer // 2}")
            return int(re.search(what + r" (\d+)", leaf.run(f"tc -s qdisc show dev host{peer} parent 1:3"))[1])

        namespace_of(fabric, f"leaf{2 + peer // 2}").run(f"tc qdisc replace dev host{peer} parent 1:3 bfifo limit 1")
        job = Job(fabric, [0, peer], count=2048)
        job.lateness[1] = pause
        with job:
            while (dropped := count(1, "dropped")) < 2:
                job.advance(1)
            began = time.monotonic()
            drain = fabric.run("drain", "plane0", status=None)
            print(f"{dropped} packets dropped. After {time.monotonic() - began:.1f} s:", drain.stdout, drain.stderr)
            if drain.returncode != 0:
                return False
            before = count(0, "Sent")
            job.advance(2)
            print("the drained plane has since carried", carried := count(0, "Sent") - before, "bytes")
            return carried > 0


if not CAN_MAKE_NAMESPACES:
    sys.exit(2)
if is_confirmed(1 if sys.argv[2:] == ["rack"] else 2):
    print("the control was confirmed too")
    sys.exit(2)
sys.exit(is_confirmed(2, 0.3))
