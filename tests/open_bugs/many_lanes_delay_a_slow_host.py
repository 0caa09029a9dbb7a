"""Promised: with one cable at half rate, an all-reduce by `auto` takes about 1.1 times its ideal.

With 8 lanes and jumbo packets, 4 MiB on 8 hosts takes over 1.3. The control has one lane."""
import random
import statistics
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "promises"))

import api
from episode import Sum
from fabric import Fabric
from tally import Tally

COUNT = 1 << 20


def slowdown(lanes: int) -> float:
    with Fabric(sys.argv[1], 4, 4, 2, "100Mbps", lanes) as fabric:
        fabric.fault("degrade", "host3-leaf1", "--share", 0.5)
        step, seconds = Sum(random.Random(1), fabric.group(fabric.striped(), 10), COUNT), []
        for _ in range(7):
            assert step.start().finish(Tally(), 61)
            seconds.append(step.seconds)
        return statistics.median(seconds[3:]) / (COUNT * 32 / 50e6)


api.load(sys.argv[1])
one, eight = slowdown(1), slowdown(8)
print(f"over the ideal: {one:.2f} on one lane, {eight:.2f} on eight")
sys.exit(2 if one > 1.3 else int(eight > 1.3))
