"""Promised: within 5 ms of a verdict, no host puts data on that link.

Six hosts under DPDK, at 200 Mb/s, share one core with two busy loops. The control has all cores and no loops.
It has shown only beside builds at a load of 50, in one run of five, so expect it to pass here."""
import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "promises"))

import api
import episode
import link_episodes  # noqa: F401
from fabric import Fabric
from tally import Tally


def is_late() -> bool:
    tally = Tally()
    episode.ALL["reaction"](sys.argv[1], random.Random(3), tally)
    print(*tally.notes)
    return bool(tally.broken[3])


api.load(sys.argv[1])
Fabric.uses_dpdk = True
if is_late():
    sys.exit(2)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
with contextlib.ExitStack() as stack:
    for _ in range(2):
        stack.callback(stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"])).kill)
    sys.exit(int(is_late()))
